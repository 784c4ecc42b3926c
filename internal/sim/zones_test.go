package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/topology"
	"zoneproof/internal/zoneloss"
)

// finds gives the verdict of the routers that are linked to a node.
func (n *node) finds(zone topology.Zone) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	var reports []zoneloss.Report
	for _, p := range n.peers {
		if p.ctx.Err() == nil {
			reports = append(reports, *p.report.Load())
		}
	}
	return zoneloss.Verdict(n.world.topology.Zones[zone], reports)
}

// awaitVerdict waits a while until all the nodes of the other zones find one lost.
func (w *world) awaitVerdict(zone topology.Zone, patience time.Duration) (found bool) {
	for end := time.Now().Add(patience); !found && time.Now().Before(end); time.Sleep(time.Millisecond) {
		found = true
		for _, s := range w.shards {
			found = found && s.nodes[(zone+1)%topology.Zones].finds(zone) && s.nodes[(zone+2)%topology.Zones].finds(zone)
		}
	}
	return found
}

func (w *world) placesIn(zones ...topology.Zone) (places []*place) {
	for _, zone := range zones {
		places = append(places, w.router(zone).place)
		for _, s := range w.shards {
			places = append(places, s.nodes[zone].place)
		}
	}
	return places
}

// sever troubles all that some places send to others, and returns what heals it.
func (w *world) sever(from, to []*place, how trouble) (heal func()) {
	w.change(func() {
		for _, a := range from {
			for _, b := range to {
				w.trouble[[2]*place{a, b}] = how
			}
		}
	})
	return func() { w.change(func() { clear(w.trouble) }) }
}

func TestOnlyAZoneThatBothOthersMissIsFoundLost(t *testing.T) {
	both, oneWay := trouble{cut: true}, trouble{mute: true}
	for name, c := range map[string]struct {
		fault func(w *world) (heal func())
		lost  bool
	}{
		"it is cut off":            {func(w *world) func() { return w.sever(w.placesIn(0), w.placesIn(1, 2), both) }, true},
		"it is not heard":          {func(w *world) func() { return w.sever(w.placesIn(0), w.placesIn(1, 2), oneWay) }, true},
		"it is cut off from one":   {func(w *world) func() { return w.sever(w.placesIn(0), w.placesIn(1), both) }, false},
		"one of its nodes is left": {func(w *world) func() { return w.sever(w.placesIn(0)[:shards], w.placesIn(1, 2), both) }, false},
		"the witnesses are cut off": {func(w *world) func() {
			return w.sever([]*place{w.router(1).place, w.router(2).place}, w.placesIn(0, 1, 2), both)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simulate(t, 1, func(w *world, _ *rand.Rand) {
				time.Sleep(100 * time.Millisecond)
				heal := c.fault(w)
				patience := map[bool]time.Duration{true: 100 * time.Millisecond, false: 400 * time.Millisecond}[c.lost]
				assert.Equal(t, c.lost, w.awaitVerdict(0, patience))
				heal()
				time.Sleep(50 * time.Millisecond)
				assert.False(t, w.awaitVerdict(0, 100*time.Millisecond), "it is heard again")
			})
		})
	}
}

// falseAlarm stops a zone until just after the verdict. The door leaves its router, and its primaries are deposed, while all are at work again.
func falseAlarm(w *world, rng *rand.Rand) (raised bool) {
	zone := anyZone(rng)
	w.tracef("FAULT: zone %d stops for a moment", zone)
	heal := w.sever(w.placesIn(zone), append(w.placesIn((zone+1)%topology.Zones, (zone+2)%topology.Zones), w.door.place), trouble{cut: true})
	w.sever([]*place{w.door.place}, w.placesIn(zone), trouble{cut: true})
	raised = w.awaitVerdict(zone, 250*time.Millisecond)
	time.Sleep(upTo(rng, 30*time.Millisecond))
	heal()
	time.Sleep(upTo(rng, 10*time.Millisecond))
	for _, s := range w.shards {
		if old := s.current(); raised && old.node.zone == zone {
			s.failOver(old)
			defer s.rejoin(old)
		}
	}
	time.Sleep(100 * time.Millisecond)
	return raised
}

func TestAFalseAlarmBreaksNoConnectionAndLeavesNoCommitInDoubt(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		h := simulateBehind(t, seed, func(w *world) {
			w.startDoor()
			w.workload = func(c *client) { c.write(c.someKeys(1)) }
		}, func(w *world, rng *rand.Rand) {
			time.Sleep(100*time.Millisecond + upTo(rng, 100*time.Millisecond))
			assert.True(t, falseAlarm(w, rng))
			time.Sleep(500 * time.Millisecond)
			falseAlarm(w, rng)
		})
		require.Greater(t, h.count(succeeded), 100)
		require.Zero(t, h.count(unknown))
	})
}

// Such a zone may speak for a while longer, so whether a verdict comes before the timers is left open.
func TestAZoneThatHearsNothingLosesNothing(t *testing.T) {
	h := simulate(t, 1, func(w *world, _ *rand.Rand) {
		time.Sleep(100 * time.Millisecond)
		heal := w.sever(w.placesIn(1, 2), w.placesIn(0), trouble{mute: true})
		w.awaitVerdict(0, electionTime)
		old := w.shards[0].current()
		old.shard.failOver(old)
		time.Sleep(500 * time.Millisecond)
		heal()
		old.shard.rejoin(old)
	})
	require.Greater(t, h.count(succeeded), 50)
}
