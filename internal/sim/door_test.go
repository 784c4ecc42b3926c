package sim

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/chans"
	"zoneproof/internal/door"
	"zoneproof/internal/door/protocol"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// startDoor runs the real one, in no zone. Clients then use nothing else.
func (w *world) startDoor() {
	w.door = w.newRouter("door")
	identity, err := w.authority.IssueServer("door")
	require.NoError(w.t, err)
	var routers []door.Router
	for i, zone := range w.topology.Zones {
		routers = append(routers, door.Router{Name: topology.RouterName(i), Zone: zone})
	}
	d := door.New(door.Config{
		Routers: func() protocol.Routers { return protocol.Routers{List: routers} }, LinksPerZone: 1, MaxClients: clients, Log: silent,
		Dial: func(ctx context.Context, to door.Router) (net.Conn, error) {
			r := w.router(topology.Zone(slices.Index(routers, to)))
			if r.clients.ctx.Err() != nil {
				return nil, net.ErrClosed
			}
			ours, theirs := w.connectEachWay(w.oneWay(w.door.place, r.place), w.oneWay(r.place, w.door.place))
			r.clients.waiting <- theirs
			return door.Secure(ctx, ours, identity, to.Name)
		},
	})
	w.running.Go(func() { d.Serve(w.ctx, halfClosing{w.door.clients}) })
}

// oneWay is a route that the trouble of the other direction doesn't concern.
func (w *world) oneWay(from, to *place) route {
	return func() (time.Duration, bool) {
		w.mu.Lock()
		defer w.mu.Unlock()
		trouble := w.trouble[[2]*place{from, to}]
		return 100*time.Microsecond + w.draw(100*time.Microsecond, 400) + trouble.delay, !w.cut[from] && !w.cut[to] && !trouble.cut
	}
}

// fence is a model of that of package serve, with the real set.
func (t *term) fence(asked []wire.Resolve) (answer wire.Answer) {
	for _, one := range asked {
		t.fences.Add(one.Tag.Claim().Seed())
	}
	for st, seed := range t.seeds.Range {
		if slices.ContainsFunc(asked, func(one wire.Resolve) bool { return one.Tag.Claim().Seed() == seed }) {
			st.(*stream).abort()
			chans.Await(t.ctx, st.(*stream).over)
		}
	}
	durable, err := duty.Wait(t.ctx, t.gate)
	if err != nil {
		return wire.Answer{Unavailable: true}
	}
	answer.Durable = durable
	for _, one := range asked {
		finding := wire.Finding{Fate: wire.NotApplied}
		for _, r := range t.wal()[one.Since:durable] {
			if r.kind == committed && r.tag.Claim() == one.Tag.Claim() {
				finding = wire.Finding{Fate: wire.Applied, Shape: r.tag.Shape(), Output: r.output}
			}
		}
		t.shard.world.tracef("shard %d: a fence finds %d", t.shard.index, finding.Fate)
		answer.Findings = append(answer.Findings, finding)
	}
	t.outlastReplyHolds()
	return answer
}

var doorFaults = []func(*world, *rand.Rand){losePrimary, loseZone, killRouter, stopRouter, muteRouter, holdRequests, holdRequestsPastFailover}

// cutOneWay returns what heals it.
func (w *world) cutOneWay(from, to *place) (heal func()) {
	w.tracef("FAULT: nothing from %s reaches %s", from.name, to.name)
	link := [2]*place{from, to}
	w.change(func() { w.trouble[link] = trouble{cut: true} })
	return func() { w.change(func() { delete(w.trouble, link) }) }
}

// muteRouter has one commit for clients that never hear of it.
func muteRouter(w *world, rng *rand.Rand) {
	defer w.cutOneWay(w.router(anyZone(rng)).place, w.door.place)()
	time.Sleep(upTo(rng, time.Second))
}

// holdRequests has a router get requests, as one that was paused does, while or after another takes their sessions over.
func holdRequests(w *world, rng *rand.Rand) {
	defer w.cutOneWay(w.door.place, w.router(anyZone(rng)).place)()
	time.Sleep(100*time.Millisecond + upTo(rng, 200*time.Millisecond))
}

// holdRequestsPastFailover has it get them once the primaries that fenced their tags are gone.
func holdRequestsPastFailover(w *world, rng *rand.Rand) {
	defer w.cutOneWay(w.door.place, w.router(anyZone(rng)).place)()
	time.Sleep(400 * time.Millisecond)
	for _, s := range w.shards {
		old := s.current()
		old.end()
		s.failOver(old)
		time.Sleep(200 * time.Millisecond)
		s.rejoin(old)
	}
}

// stopRouter is a step of a rolling restart.
func stopRouter(w *world, rng *rand.Rand) {
	zone := anyZone(rng)
	w.tracef("FAULT: router %d stops", zone)
	r := w.router(zone)
	r.stop()
	<-r.clients.ctx.Done()
	r.kill()
	w.startRouter(zone)
}

// returnTime is how long sessions take to go back to a router.
const returnTime = 2500 * time.Millisecond

// The clients check that no connection breaks, and that every commit on one shard gets its true outcome.
func TestSessionsMoveBetweenRoutersUnderFaults(t *testing.T) {
	eachSeed(t, 2, func(t *testing.T, seed uint64) {
		h := simulateBehind(t, seed, (*world).startDoor, func(w *world, rng *rand.Rand) {
			time.Sleep(100*time.Millisecond + upTo(rng, 100*time.Millisecond))
			doorFaults[seed%uint64(len(doorFaults))](w, rng)
			time.Sleep(700 * time.Millisecond)
			doorFaults[rng.IntN(len(doorFaults))](w, rng)
			time.Sleep(100 * time.Millisecond)
		})
		require.Greater(t, h.count(succeeded), 100, "the clients must get work done")
	})
}

func TestNothingFailsOrWaitsWhileRoutersRestartBehindADoor(t *testing.T) {
	h := simulateBehind(t, 1, (*world).startDoor, func(w *world, rng *rand.Rand) {
		for range 3 {
			time.Sleep(returnTime)
			stopRouter(w, rng)
		}
	})
	require.Greater(t, h.count(succeeded), 500)
	require.Zero(t, h.count(notApplied)+h.count(unknown))
	require.Less(t, h.longestRead(), 500*time.Millisecond)
}
