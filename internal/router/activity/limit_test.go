package activity

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/link"
	"zoneproof/internal/router/question"
	"zoneproof/internal/topology"
)

// threeRouters take a while over each handshake, and do one at a time.
type threeRouters struct {
	registries [3]Registry
	desks      [3]question.Desk
	core       chan struct{}
	dials      atomic.Int64
	known      *catalog.Catalog
}

func newThreeRouters() *threeRouters {
	r := &threeRouters{core: make(chan struct{}, 1), known: &catalog.Catalog{Version: 1}}
	for i := range r.desks {
		r.desks[i] = question.Desk{}
		r.registries[i].Answer(r.desks[i], r.Catalog)
	}
	return r
}

func (r *threeRouters) Catalog() *catalog.Catalog { return r.known }

func (*threeRouters) Topology() *topology.Topology {
	return &topology.Topology{Routers: make([]topology.Router, 3)}
}

func (r *threeRouters) DialRouter(ctx context.Context, router int, _ link.Purpose) (net.Conn, error) {
	r.dials.Add(1)
	r.core <- struct{}{}
	time.Sleep(5 * time.Millisecond)
	<-r.core
	near, far := net.Pipe()
	go func() { _ = r.desks[router].Serve(ctx, far) }() // the asker sees a failure
	return near, nil
}

// crowd logs in on all routers at once, and counts those who get in and stay.
func (r *threeRouters) crowd(ctx context.Context, role string, size, limit int) int {
	var admitted atomic.Int64
	var logins sync.WaitGroup
	for i := range size {
		logins.Go(func() {
			s := &Session{PID: uint32(i*RouterSlots + i%3), Login: catalog.Role{Name: role, LoggedIn: r.known.Version}}
			if leave, within := r.registries[i%3].Count(ctx, r, s, &limit); within {
				admitted.Add(1)
			} else {
				leave()
			}
		})
	}
	logins.Wait()
	return int(admitted.Load())
}

func TestACrowdKeepsToItsRolesLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newThreeRouters()
		admitted := r.crowd(t.Context(), "reports", 3000, 5)
		require.LessOrEqual(t, admitted, 5)
		for range 10 {
			admitted += r.crowd(t.Context(), "reports", 1, 5)
		}
		require.Equal(t, 5, admitted)

		r.dials.Store(0)
		require.Equal(t, 3000, r.crowd(t.Context(), "shop", 3000, 3000))
		require.LessOrEqual(t, r.dials.Load(), int64(3*2*2), "each router asks the other two, in two rounds")

		r.known = &catalog.Catalog{Version: 2, RoleNames: []catalog.RoleName{{Name: "shop", Until: 2, Now: "store"}, {Name: "shop", Since: 2, Now: "shop"}}}
		require.Zero(t, r.crowd(t.Context(), "store", 1, 3000))
		require.Equal(t, 1, r.crowd(t.Context(), "shop", 1, 1))
	})
}

func TestATicketOpensNoCrowd(t *testing.T) {
	var r Registry
	known, admitted := &catalog.Catalog{Version: 1}, 0
	for range 100 {
		if _, within := r.CountMoved(known, &Session{Login: catalog.Role{Name: "reports", LoggedIn: 1}}, new(5)); within {
			admitted++
		}
	}
	require.Equal(t, 10, admitted, "each of five may meet itself")
}
