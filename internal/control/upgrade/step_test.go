package upgrade

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/health"
	"zoneproof/internal/host"
	"zoneproof/internal/provision"
	"zoneproof/internal/terse"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

var (
	oldImage = "registry.test/zoneproof@sha256:" + strings.Repeat("1", 64)
	newImage = "registry.test/zoneproof@sha256:" + strings.Repeat("2", 64)
	forward  = Request{Image: newImage, Pace: DefaultPace}
	backward = Request{Rollback: true, Pace: DefaultPace}
)

// world is one shard on machines a, b and c, and a spare, where all that an
// upgrade asks for happens by the next second.
type world struct {
	t *testing.T
	*topology.Topology
	stepper
	now     time.Time
	primary topology.Zone
	running [topology.Zones]string
	// spoil changes what the upgrade sees.
	spoil func(view)
	// order has the zones as they restarted.
	order []topology.Zone
}

func newWorld(t *testing.T) *world {
	machines := []string{"a=a", "b=b", "c=c"}
	first, err := provision.Fleet{
		Shards: 1, Nodes: machines, Routers: machines, Spares: []string{"c=spare"}, NodePort: 7400, RouterPort: 6432, ControlPort: 7300,
	}.Topology()
	require.NoError(t, err)
	w := &world{t: t, Topology: first, now: time.Unix(1, 0), spoil: func(view) {}}
	for i, m := range first.Machines {
		first.Machines[i].Image, w.running[m.Zone] = oldImage, oldImage
	}
	state, err := begin(forward, nil, first)
	require.NoError(t, err)
	w.State = *state
	require.NoError(t, state.stage(first))
	return w
}

func (w *world) request(request Request) {
	state, err := begin(request, &w.State, w.Topology)
	require.NoError(w.t, err)
	w.stepper = stepper{State: *state}
	require.NoError(w.t, state.stage(w.Topology))
}

func (w *world) view() view {
	v := view{Topology: w.Topology, hosts: map[string]*host.Status{}, cluster: &health.Cluster{Shards: []health.Shard{{Primary: w.Zones[w.primary]}}}}
	for zone := range topology.Zone(topology.Zones) {
		status := &host.Status{GrowsFromOne: true}
		for _, image := range w.Staged {
			status.Images = append(status.Images, host.Image{Name: image, Ready: true})
		}
		for _, name := range []string{w.NodeName(0, zone), topology.RouterName(int(zone))} {
			status.Processes = append(status.Processes, host.Process{Name: name, Image: w.running[zone], Ready: true})
		}
		v.hosts[w.Zones[zone]], v.cluster.Shards[0].Seats[zone].Report = status, wire.Report{Role: wire.Replica, CaughtUp: true}
	}
	w.spoil(v)
	return v
}

func (w *world) tick() {
	w.now = w.now.Add(time.Second)
	switch next := w.step(w.view(), w.now); {
	case next.publish != nil:
		w.Topology = w.Next()
		require.NoError(w.t, next.publish(w.Topology))
	case next.evacuate:
		w.primary = (w.Zone + 1) % topology.Zones
	}
	for zone := range topology.Zone(topology.Zones) {
		if image := w.Machine(w.Zones[zone]).Image; image != w.running[zone] && zone != w.primary {
			w.running[zone], w.order = image, append(w.order, zone)
		}
	}
}

func (w *world) runUntil(reached func() bool) {
	for w.Running() && !reached() {
		w.tick()
	}
}

func (w *world) finish() { w.runUntil(func() bool { return false }) }

func down(zone topology.Zone) func(view) {
	return func(v view) { v.cluster.Shards[0].Seats[zone].Report = wire.Report{Role: wire.Down} }
}

func TestItFinishesWhereverTheControlPlaneDies(t *testing.T) {
	for death := 0; ; death++ {
		w := newWorld(t)
		start, ticks := w.now, 0
		w.runUntil(func() bool { ticks++; return ticks > death })
		if !w.Running() {
			assert.GreaterOrEqual(t, w.now.Sub(start), topology.Zones*DefaultPace.Soak)
			return
		}
		w.stepper, w.now = stepper{State: w.State}, w.now.Add(24*time.Hour)
		w.finish()
		require.Equal(t, Done, w.Stage, w.Progress)
		require.Equal(t, []topology.Zone{0, 1, 2}, w.order)
		require.True(t, w.reached(w.Topology))
		require.Equal(t, []string{newImage, oldImage}, w.Staged)
	}
}

func TestItHalts(t *testing.T) {
	for why, c := range map[string]struct {
		from      Stage
		spoil     func(view)
		restarted int
	}{
		"host:c does not answer, for 30s":     {Fetching, func(v view) { v.hosts["c"] = nil }, 0},
		"b: no space, for 30s":                {Fetching, func(v view) { v.hosts["b"].Images = []host.Image{{Name: newImage, Problem: "no space"}} }, 0},
		"node:0c is not caught up, for 30s":   {Evacuating, down(2), 0},
		"router:1 is not ready, for 30s":      {Soaking, func(v view) { v.hosts["b"].Processes[1].Ready = false }, 1},
		"node:0a is not caught up, after 15m": {Soaking, down(0), 1},
		"planned failovers are paused":        {Soaking, func(v view) { v.Policy.Paused = true }, 1},
		"release 0.3.0, which does not run":   {Fetching, func(v view) { v.hosts["b"].Images[0].Release = "0.3.0" }, 0},
		"node:0a keeps ending": {Soaking, func(v view) {
			v.hosts["a"].Processes[0].Ready, v.hosts["a"].Processes[0].Failures = false, maxFailures
		}, 1},
	} {
		w := newWorld(t)
		w.runUntil(func() bool { return w.Stage == c.from })
		w.spoil = c.spoil
		w.finish()
		assert.Equal(t, Halted, w.Stage)
		assert.Contains(t, w.Progress, why)
		assert.Len(t, w.order, c.restarted, why)

		w.spoil, w.Policy.Paused = func(view) {}, false
		w.request(forward)
		w.finish()
		assert.Equal(t, Done, w.Stage, why)
		assert.Equal(t, []topology.Zone{0, 1, 2}, w.order, why)
		assert.Equal(t, oldImage, w.Before[0], why)
	}
}

func TestARollbackBeginsWithTheZoneThatIsUnwell(t *testing.T) {
	w := newWorld(t)
	w.runUntil(func() bool { return len(w.order) == 2 })
	w.spoil = func(v view) {
		if w.running[1] == newImage {
			down(1)(v)
		}
	}
	version := w.Version
	w.request(backward)
	w.finish()
	assert.Equal(t, Done, w.Stage)
	assert.Equal(t, []topology.Zone{0, 1, 1, 0}, w.order)
	assert.False(t, slices.Contains(w.running[:], newImage))
	assert.Equal(t, version+2, w.Version)
}

func TestNoWayBackLeadsToAReleaseThatIsTooOld(t *testing.T) {
	for _, release := range []string{"0.3.0", "0.3.1"} {
		for _, request := range []Request{backward, {Image: oldImage, Pace: DefaultPace}} {
			w := newWorld(t)
			w.spoil = func(v view) {
				v.hosts["b"].Images = []host.Image{{Name: oldImage, Ready: true, Release: release}, {Name: newImage, Ready: true}}
			}
			w.finish()
			require.Equal(t, Done, w.Stage, "an upgrade is not held up")
			w.request(request)
			w.finish()
			assert.Equal(t, Halted, w.Stage)
			assert.Contains(t, w.Progress, "release "+release+", which does not run beside this one")
			assert.NotContains(t, w.running, oldImage)
		}
	}
}

func TestAFirstRollbackHaltsBeforeAHostsOwnProgramThatIsTooOld(t *testing.T) {
	for _, old := range []bool{true, false} {
		w := newWorld(t)
		for i := range w.Machines {
			w.Machines[i].Image = ""
		}
		w.State, w.running, w.Staged = State{Stage: Done}, [topology.Zones]string{}, nil
		w.request(forward)
		w.finish()
		w.spoil = func(v view) { v.hosts["b"].GrowsFromOne = !old }
		w.request(backward)
		w.finish()
		if old {
			assert.Contains(t, w.Progress, "b has a release from before 0.4.0 installed")
		}
		assert.Equal(t, terse.Choose(old, Halted, Done), w.Stage)
		assert.Equal(t, old, !slices.Contains(w.running[:], ""))
	}
}

func TestARollbackGoesOnWithoutASilentHost(t *testing.T) {
	w := newWorld(t)
	w.finish()
	w.spoil = func(v view) { v.hosts["b"] = nil }
	w.request(backward)
	w.finish()
	assert.Equal(t, Done, w.Stage)
	assert.Contains(t, w.Progress, "except perhaps node:0b: host:b does not answer")
	assert.True(t, w.reached(w.Topology))
}

func TestARepeatedRequestChangesNothing(t *testing.T) {
	w := newWorld(t)
	for _, request := range []Request{forward, backward} {
		w.request(request)
		for range 2 { // while it runs, and once it is done
			state, err := begin(request, &w.State, w.Topology)
			require.NoError(t, err)
			assert.Same(t, &w.State, state)
			w.finish()
		}
	}
}

func TestRequestsThatAreRefused(t *testing.T) {
	w := newWorld(t)
	refuses := func(why string, request Request, last *State) {
		_, err := begin(request, last, w.Topology)
		assert.ErrorContains(t, err, why)
	}
	refuses("no upgrade is recorded", backward, nil)
	refuses("is under way", Request{Image: oldImage, Pace: DefaultPace}, &w.State)
	refuses("write repository@sha256", Request{Image: "registry.test/zoneproof:v2", Pace: DefaultPace}, nil)
	refuses("--grace must be positive", Request{Image: newImage}, nil)
	w.Routers[0].Machine = ""
	refuses("no host runs router:0", forward, nil)
}
