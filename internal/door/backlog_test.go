package door

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/link"
)

// toilingRouter takes time over each request, and longer over a session that comes. It says nothing until it has done all that it has read.
type toilingRouter struct {
	net.Conn
	hung *atomic.Bool
	mu   sync.Mutex
	toil time.Duration
}

func (r *toilingRouter) Write(data []byte) (int, error) {
	for {
		r.mu.Lock()
		toil := min(r.toil, 300*time.Millisecond)
		r.toil -= toil
		r.mu.Unlock()
		if time.Sleep(toil); !r.hung.Load() {
			return r.Conn.Write(data)
		}
		time.Sleep(tick)
	}
}

func (r *toilingRouter) serve() {
	conn, read := link.New(r), map[protocol.LaneID]uint64{}
	conn.Send(protocol.KindStatus, protocol.Status{}) // it is too busy to hear other zones
	for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
		var in protocol.Input
		if frame.Kind != protocol.KindInput || frame.Decode(&in) != nil || len(in.Bytes) == 0 {
			continue
		}
		out, toil := &protocol.Output{Lane: in.Lane}, 400*time.Microsecond
		if read[in.Lane] > 0 {
			out.Bytes, toil = []byte{'Z'}, toil/2
		}
		read[in.Lane] += uint64(len(in.Bytes))
		out.Read, out.Bookmark = read[in.Lane], protocol.Bookmark{Cost: protocol.Free, Consumed: read[in.Lane], State: []byte{0}}
		r.mu.Lock()
		r.toil += toil
		r.mu.Unlock()
		conn.Send(protocol.KindOutput, out)
	}
}

// withCrowd runs a door with three such routers, of which a can hang. Ask has every session ask without pause, for a time.
func withCrowd(t *testing.T, sessions int, test func(d *Door, hung *atomic.Bool, ask func(time.Duration))) {
	synctest.Test(t, func(t *testing.T) {
		hung := map[string]*atomic.Bool{"a": {}, "b": {}, "c": {}}
		listed := protocol.Routers{List: []Router{{Name: "a", Zone: "a"}, {Name: "b", Zone: "b"}, {Name: "c", Zone: "c"}}}
		d := New(Config{
			Routers: func() protocol.Routers { return listed },
			Dial: func(_ context.Context, r Router) (net.Conn, error) {
				ours, theirs := net.Pipe()
				go (&toilingRouter{Conn: ours, hung: hung[r.Name]}).serve()
				return theirs, nil
			},
			LinksPerZone: 1, MaxClients: sessions, Log: slog.New(slog.DiscardHandler),
		})
		ctx, stop := context.WithCancel(t.Context())
		listener, clients := make(pipes), make([]net.Conn, sessions)
		var running sync.WaitGroup
		defer time.Sleep(time.Minute) // for the routers to end
		defer running.Wait()
		defer stop()
		defer close(listener)
		defer hung["a"].Store(false)
		running.Go(func() { d.Serve(ctx, listener) })
		time.Sleep(time.Second)
		for i := range clients {
			ours, theirs := net.Pipe()
			defer func() { _ = ours.Close() }()
			listener <- theirs
			_, err := ours.Write([]byte{0, 0, 0, 8, 0, 3, 0, 0})
			require.NoError(t, err)
			clients[i] = ours
			time.Sleep(time.Millisecond)
		}
		time.Sleep(settleTime)
		test(d, hung["a"], func(span time.Duration) {
			var asking sync.WaitGroup
			defer asking.Wait()
			end := time.Now().Add(span)
			for _, client := range clients {
				asking.Go(func() {
					for err := client.SetDeadline(end.Add(time.Minute)); err == nil && time.Now().Before(end); {
						_, _ = client.Write([]byte{'Q'}) // the read fails too
						_, err = client.Read(make([]byte, 1))
					}
				})
			}
		})
	})
}

func (d *Door) moves() uint64 { return d.counts.atRest.Load() + d.counts.atWork.Load() }

func (d *Door) loadOf(name string) (load int64) {
	for _, t := range *d.trunks.Load() {
		if t.Name == name {
			load += t.load.Load()
		}
	}
	return load
}

func TestACrowdIsNotSwungBetweenRouters(t *testing.T) {
	const sessions = 3000
	for name, before := range map[string]func(*Door, *atomic.Bool){
		"when it all asks at once": func(*Door, *atomic.Bool) {},
		"when a router returns empty": func(d *Door, hung *atomic.Bool) {
			hung.Store(true)
			d.active.Store(true)
			time.Sleep(2 * time.Second)
			hung.Store(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCrowd(t, sessions, func(d *Door, hung *atomic.Bool, ask func(time.Duration)) {
				before(d, hung)
				moved := d.moves()
				ask(6 * time.Second)
				require.Less(t, d.moves()-moved, uint64(sessions/2))
				for _, trunk := range *d.trunks.Load() {
					require.Greater(t, trunk.load.Load(), int64(sessions/10), trunk.Name)
				}
			})
		})
	}
}

func TestACrowdStillLeavesARouterThatHangs(t *testing.T) {
	withCrowd(t, 3000, func(d *Door, hung *atomic.Bool, ask func(time.Duration)) {
		left := make(chan int64, 1)
		time.AfterFunc(time.Second, func() {
			hung.Store(true)
			time.Sleep(longestBacklog)
			left <- d.loadOf("a")
		})
		ask(2 * time.Second)
		require.Zero(t, <-left)
		time.Sleep(time.Second)
		for _, trunk := range *d.trunks.Load() {
			require.Zero(t, trunk.owed.Load(), trunk.Name)
		}
	})
}
