package door

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/link"
)

// countingRouter tells its doors how many they are.
type countingRouter struct {
	mu    sync.Mutex
	links map[*link.Conn]bool
}

func (r *countingRouter) change(edit func()) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	edit()
	for conn := range r.links {
		conn.Send(protocol.KindStatus, protocol.Status{Doors: len(r.links)})
	}
	return len(r.links)
}

func (r *countingRouter) dial() net.Conn {
	ours, theirs := net.Pipe()
	conn := link.New(ours)
	r.change(func() { r.links[conn] = true })
	go func() {
		_, err := conn.Receive()
		conn.Fail(err)
		r.change(func() { delete(r.links, conn) })
	}()
	return theirs
}

func TestDoorsSpreadOverRoutersThatReturnLate(t *testing.T) {
	const doors, each = 12, 3
	synctest.Test(t, func(t *testing.T) {
		var listed []Router
		routers := map[Router]*countingRouter{}
		for i := range doors / each {
			listed = append(listed, Router{Name: fmt.Sprint(i), Zone: "a"})
			routers[listed[i]] = &countingRouter{links: map[*link.Conn]bool{}}
		}
		var allBack atomic.Bool
		dial := func(_ context.Context, r Router) (net.Conn, error) {
			if r != listed[0] && !allBack.Load() {
				return nil, errors.New("down")
			}
			return routers[r].dial(), nil
		}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		for range doors {
			d := New(Config{Routers: func() protocol.Routers { return protocol.Routers{List: listed} }, Dial: dial, LinksPerZone: 1, Log: slog.New(slog.DiscardHandler)})
			running.Go(func() { d.keepLinks(ctx, &running) })
			running.Go(func() { d.watch(ctx) })
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		assert.Equal(t, doors, routers[listed[0]].change(func() {}))

		allBack.Store(true)
		time.Sleep(5 * time.Minute)
		synctest.Wait()
		for _, r := range routers {
			assert.InDelta(t, each, r.change(func() {}), 1)
		}
	})
}
