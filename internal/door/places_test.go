package door

import (
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/link"
)

// fakeRouter lets every session in, and leaves each with one cost.
type fakeRouter struct {
	cost protocol.Cost
	conn atomic.Pointer[link.Conn]
	// delay is how long it takes to hear anything.
	delay atomic.Int64
	// gap loses the next packet, which then comes with the one after.
	gap atomic.Bool
}

type delayed struct {
	net.Conn
	*fakeRouter
}

func (d delayed) Read(into []byte) (int, error) {
	n, err := d.Conn.Read(into)
	if err == nil && d.gap.Swap(false) {
		more, err := d.Conn.Read(into[n:])
		return n + more, err
	}
	for began := time.Now(); time.Since(began) < time.Duration(d.delay.Load()); {
		time.Sleep(time.Millisecond)
	}
	return n, err
}

func (r *fakeRouter) dial() net.Conn {
	ours, theirs := net.Pipe()
	conn := link.New(delayed{ours, r})
	r.conn.Store(conn)
	r.say(protocol.Status{})
	go func() {
		for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
			if open := new(protocol.Open); frame.Kind == protocol.KindOpen && frame.Decode(open) == nil {
				conn.Send(protocol.KindOutput, &protocol.Output{Lane: open.Lane, Bookmark: protocol.Bookmark{Cost: r.cost, Consumed: 1 << 10, State: []byte{0}}})
			}
		}
	}()
	return theirs
}

func (r *fakeRouter) say(status protocol.Status) { r.conn.Load().Send(protocol.KindStatus, status) }

type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return nil }
func (p pipes) Close() error   { return nil }
func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func doorTo(names string, cost protocol.Cost) (*Door, map[string]*fakeRouter) {
	routers, listed := map[string]*fakeRouter{}, protocol.Routers{}
	for name := range strings.FieldsSeq(names) {
		routers[name], listed.List = &fakeRouter{cost: cost}, append(listed.List, Router{Name: name, Zone: name[:1]})
	}
	return New(Config{
		Routers:      func() protocol.Routers { return listed },
		Dial:         func(_ context.Context, r Router) (net.Conn, error) { return routers[r.Name].dial(), nil },
		LinksPerZone: len(routers) / 3, MaxClients: 30, Log: slog.New(slog.DiscardHandler),
	}), routers
}

// withSessions runs a door with 30 of them, at rest. After gives the number in each zone, after a time.
func withSessions(t *testing.T, zone string, test func(routers map[string]*fakeRouter, after func(time.Duration) [3]int64)) {
	withRouters(t, zone, "a b c", protocol.Free, func(_ *Door, routers map[string]*fakeRouter, after func(time.Duration) [3]int64) {
		test(routers, after)
	})
}

// withRouters is withSessions for any routers, whose names begin with their zones, and for any cost.
func withRouters(t *testing.T, zone, names string, cost protocol.Cost, test func(*Door, map[string]*fakeRouter, func(time.Duration) [3]int64)) {
	synctest.Test(t, func(t *testing.T) {
		d, routers := doorTo(names, cost)
		d.Zone = zone
		ctx, stop := context.WithCancel(t.Context())
		listener := make(pipes)
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		defer close(listener)
		running.Go(func() { d.Serve(ctx, listener) })
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			ours, theirs := net.Pipe()
			listener <- theirs
			_, err := ours.Write([]byte{0, 0, 0, 8, 0, 3, 0, 0})
			require.NoError(t, err)
			running.Go(func() { _, _ = io.Copy(io.Discard, ours) })
		}
		test(d, routers, func(wait time.Duration) (loads [3]int64) {
			for end := time.Now().Add(wait); time.Now().Before(end); time.Sleep(tick) {
				d.active.Store(true)
			}
			synctest.Wait()
			for _, trunk := range *d.trunks.Load() {
				loads[trunk.Zone[0]-'a'] += trunk.load.Load()
			}
			return loads
		})
	})
}

var even, withoutA = [3]int64{10, 10, 10}, [3]int64{0, 15, 15}

func TestSessionsLeaveAnUnfitRouterAndGoBack(t *testing.T) {
	for name, c := range map[string]struct {
		delay   time.Duration
		fitness protocol.Fitness
		within  time.Duration
	}{
		"silent":  {delay: time.Hour, within: 160 * time.Millisecond},
		"far":     {delay: 40 * time.Millisecond, within: 800 * time.Millisecond},
		"aside":   {fitness: protocol.Aside, within: 30 * time.Millisecond},
		"fading":  {fitness: protocol.Fading, within: 100 * time.Millisecond},
		"cut off": {fitness: protocol.CutOff, within: 30 * time.Millisecond},
	} {
		withSessions(t, "", func(routers map[string]*fakeRouter, after func(time.Duration) [3]int64) {
			assert.Equal(t, even, after(time.Second), name)
			routers["a"].delay.Store(int64(c.delay))
			routers["a"].say(protocol.Status{Fitness: c.fitness})
			assert.Equal(t, withoutA, after(c.within), name)
			routers["a"].delay.Store(0)
			routers["a"].say(protocol.Status{})
			assert.Equal(t, withoutA, after(settleTime/2), name)
			assert.Equal(t, even, after(settleTime), name)
		})
	}
}

func TestNothingMovesForOneLostPacket(t *testing.T) {
	withSessions(t, "", func(routers map[string]*fakeRouter, after func(time.Duration) [3]int64) {
		require.Equal(t, even, after(time.Second))
		routers["a"].gap.Store(true)
		assert.Equal(t, even, after(200*time.Millisecond))
	})
}

func TestABusyRouterGetsTimeWhileItsZoneIsHeard(t *testing.T) {
	const soon = 160 * time.Millisecond
	for name, c := range map[string]struct {
		busy               bool
		heard, stay, leave time.Duration
	}{
		"it alone is silent":  {busy: true, heard: time.Second, stay: busySilence, leave: busySilence + 60*time.Millisecond},
		"its zone is lost":    {busy: true, heard: 100 * time.Millisecond, leave: soon},
		"it had CPU to spare": {heard: time.Second, leave: soon},
	} {
		withSessions(t, "", func(routers map[string]*fakeRouter, after func(time.Duration) [3]int64) {
			routers["a"].say(protocol.Status{Busy: c.busy})
			routers["b"].say(protocol.Status{Hears: [3]string{"a"}})
			require.Equal(t, even, after(time.Second), name)
			routers["a"].delay.Store(int64(time.Hour))
			defer routers["a"].delay.Store(0)
			defer time.AfterFunc(c.heard, func() { routers["b"].say(protocol.Status{}) }).Stop()
			assert.Equal(t, even, after(c.stay), name)
			assert.Equal(t, withoutA, after(c.leave-c.stay), name)
		})
	}
}

func TestABusyRouterThatMissesTheOthersStaysWhileTheyHearItsZone(t *testing.T) {
	withSessions(t, "", func(routers map[string]*fakeRouter, after func(time.Duration) [3]int64) {
		routers["b"].say(protocol.Status{Hears: [3]string{"a"}})
		routers["a"].say(protocol.Status{Busy: true, Fitness: protocol.Fading})
		assert.Equal(t, even, after(400*time.Millisecond))
		routers["b"].say(protocol.Status{})
		assert.Equal(t, withoutA, after(30*time.Millisecond))
	})
}

func TestNothingMovesWhenEveryRouterIsLate(t *testing.T) {
	withSessions(t, "a", func(routers map[string]*fakeRouter, after func(time.Duration) [3]int64) {
		for _, delay := range []time.Duration{0, time.Hour} {
			for _, r := range routers {
				r.delay.Store(int64(delay))
				defer r.delay.Store(0)
			}
			assert.Equal(t, [3]int64{30}, after(2*time.Second))
		}
	})
}

func TestADoorKeepsToItsOwnZoneWhileThatHasRoom(t *testing.T) {
	withSessions(t, "a", func(routers map[string]*fakeRouter, after func(time.Duration) [3]int64) {
		assert.Equal(t, [3]int64{30}, after(time.Second))
		routers["a"].say(protocol.Status{Busy: true})
		assert.Equal(t, even, after(2*settleTime))
		routers["a"].say(protocol.Status{})
		assert.Equal(t, [3]int64{30}, after(shareTime+time.Second))
	})
}
