package zoneloss_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/pulse"
	"zoneproof/internal/topology"
	"zoneproof/internal/zoneloss"
)

// A model of routers that have no requests of their own, so that all they hear is answers to pings. Time is in milliseconds.

const tick = int(zoneloss.Tick / time.Millisecond)

var zoneNames = [topology.Zones]string{"a", "b", "c"}

// machine loses a share of its CPU in slices of up to 7 ms, and now and then stops for up to 300.
type machine struct {
	stolen float64
	pauses bool
	// until is the end of the time in which it doesn't run.
	until int
}

func (m *machine) advance(now int, rng *rand.Rand) {
	const meanSlice, pauseEvery = 4, 20_000
	switch {
	case now < m.until:
	case m.pauses && rng.IntN(pauseEvery) == 0:
		m.until = now + rng.IntN(300)
	case rng.Float64() < m.stolen/(m.stolen+meanSlice*(1-m.stolen)):
		m.until = now + 1 + rng.IntN(2*meanSlice-1)
	}
}

type router struct {
	machine
	zone       int
	roundTrips [topology.Zones]int
	witness    zoneloss.Witness
	strain     pulse.Strain
	due        int
	// answers has the times at which pongs arrive.
	answers [topology.Zones][]int
}

type fleet struct {
	rng     *rand.Rand
	now     int
	nodes   [topology.Zones][]machine
	routers []*router
	// cut says whether a router's exchange with a node fails, in either direction.
	cut   func(r *router, zone, node int) bool
	pings int
}

func newFleet(seed uint64, shards, routers int, uneven bool) *fleet {
	f := &fleet{rng: rand.New(rand.NewPCG(seed, 0)), cut: func(*router, int, int) bool { return false }}
	draw := func() (m machine) {
		if m.pauses = uneven; uneven {
			m.stolen = []float64{0.05, 0.1, 0.2, 0.7}[f.rng.IntN(4)]
		}
		return m
	}
	for zone := range f.nodes {
		for range shards {
			f.nodes[zone] = append(f.nodes[zone], draw())
		}
	}
	for i := range routers {
		r := &router{machine: draw(), zone: i % topology.Zones, due: f.rng.IntN(tick)}
		for zone := range r.roundTrips {
			if r.roundTrips[zone] = 1; zone != r.zone {
				r.roundTrips[zone] = 3 + f.rng.IntN(9)
			}
		}
		f.routers = append(f.routers, r)
	}
	return f
}

// run returns the first zone that is found lost within a time, and when.
func (f *fleet) run(limit int) (lost string, after int) {
	for began := f.now; f.now < began+limit; f.now++ {
		for zone := range f.nodes {
			for node := range f.nodes[zone] {
				f.nodes[zone][node].advance(f.now, f.rng)
			}
		}
		var reports []zoneloss.Report
		var suspects []string
		for _, r := range f.routers {
			if r.advance(f.now, f.rng); f.now >= max(r.due, r.until) {
				f.tick(r)
			}
			report := zoneloss.Report{From: zoneNames[r.zone]}
			if zone, silent := r.witness.Silent(); silent {
				report.Silent, suspects = zoneNames[zone], append(suspects, zoneNames[zone])
			}
			reports = append(reports, report)
		}
		for _, zone := range suspects {
			if zoneloss.Verdict(zone, reports) {
				return zone, f.now - began
			}
		}
	}
	return "", limit
}

func (f *fleet) tick(r *router) {
	var signs [topology.Zones]zoneloss.Sign
	for zone, answers := range r.answers {
		signs[zone] = zoneloss.Sign{Links: len(f.nodes[zone]), RoundTrip: time.Duration(r.roundTrips[zone]) * time.Millisecond}
		r.answers[zone] = nil
		for _, at := range answers {
			if at <= f.now {
				signs[zone].Heard = true
			} else {
				r.answers[zone] = append(r.answers[zone], at)
			}
		}
	}
	r.witness.Tick(signs, r.strain.Excuses(time.Duration(f.now-r.due)*time.Millisecond))
	r.due = f.now + tick
	for zone, count := range r.witness.Pings(signs) {
		for range count {
			f.pings++
			if node := f.rng.IntN(len(f.nodes[zone])); !f.cut(r, zone, node) {
				r.answers[zone] = append(r.answers[zone], max(f.now, f.nodes[zone][node].until)+r.roundTrips[zone])
			}
		}
	}
}

func loseA(r *router, zone, _ int) bool { return (r.zone == 0) != (zone == 0) }

func TestALargeUnevenFleetFindsALostZoneSoonAndNoOther(t *testing.T) {
	for seed, routers := range []int{30, 120} {
		f := newFleet(uint64(seed), 256, routers, true)
		const calm = 30_000
		lost, _ := f.run(calm)
		require.Empty(t, lost)
		assert.Less(t, f.pings/routers/(calm/1000), 350, "pings a second from each router")
		f.cut = loseA
		lost, after := f.run(1000)
		require.Equal(t, "a", lost)
		assert.Less(t, after, 120)
		t.Logf("%d routers: %d pings a second from each; the verdict took %d ms", routers, f.pings/routers/(calm/1000), after)
	}
}

func TestOnlyACutThatBothOtherZonesSeeBringsAVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		cut  func(r *router, zone, node int) bool
		want string
	}{
		"a whole zone":                {loseA, "a"},
		"all its nodes":               {func(_ *router, zone, _ int) bool { return zone == 0 }, "a"},
		"half its nodes":              {func(_ *router, zone, node int) bool { return zone == 0 && node%2 == 0 }, ""},
		"one pair of zones":           {func(r *router, zone, _ int) bool { return r.zone+zone == 1 }, ""},
		"each zone from the others":   {func(r *router, zone, _ int) bool { return r.zone != zone }, ""},
		"two zones' nodes":            {func(_ *router, zone, _ int) bool { return zone != 0 }, ""},
		"a few routers from one zone": {func(r *router, zone, _ int) bool { return zone == 0 && r.roundTrips[0] == 3 }, ""},
	} {
		f := newFleet(1, 16, 30, false)
		f.run(1000)
		f.cut = c.cut
		lost, _ := f.run(3000)
		assert.Equal(t, c.want, lost, name)
	}
}

func TestPausedRoutersNeitherAccuseNorHoldUpAVerdict(t *testing.T) {
	f := newFleet(1, 16, 30, false)
	f.run(1000)
	for _, r := range f.routers {
		r.until = f.now + 500
	}
	lost, _ := f.run(1000)
	require.Empty(t, lost)
	for _, r := range f.routers[:15] {
		r.until = f.now + 5000
	}
	f.cut = loseA
	lost, _ = f.run(100)
	require.Equal(t, "a", lost)
}

func TestAZoneOfFewNodesGetsMoreTime(t *testing.T) {
	for shards, least := range map[int]int{1: 150, 2: 80, 3: 50} {
		f := newFleet(1, shards, 3, false)
		f.run(1000)
		f.cut = loseA
		_, after := f.run(1000)
		assert.InDelta(t, least+2*tick, after, float64(3*tick), fmt.Sprint(shards, " shards"))
	}
}

func TestAZoneThatStuttersEarnsPatienceAndLosesItAgain(t *testing.T) {
	f := newFleet(1, 4, 3, false)
	stop := func(span int) (lost string) {
		f.run(1000)
		for node := range f.nodes[0] {
			f.nodes[0][node].until = f.now + span
		}
		lost, after := f.run(span)
		for end := f.now + span - after + 5*tick; f.now < end; f.now++ {
			f.run(1) // which stands still during a verdict
		}
		return lost
	}
	require.Equal(t, "a", stop(1000))
	require.Zero(t, f.routers[1].witness.FalseAlarms, "that was a fault")
	require.Equal(t, "a", stop(100), "which teaches nothing")
	require.EqualValues(t, 1, f.routers[1].witness.FalseAlarms)
	require.Empty(t, stop(100))
	f.run(6 * 60_000)
	require.Equal(t, "a", stop(100))
}
