package upgrade

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/topology"
)

func TestARollbackAfterEtcdIsLostTakesEveryZoneBack(t *testing.T) {
	for _, before := range []string{oldImage, ""} {
		for zones := range topology.Zones + 1 {
			w := newWorld(t)
			for i := range w.Machines {
				w.Machines[i].Image = before
			}
			w.running = [topology.Zones]string{before, before, before}
			w.Before = w.running
			require.NoError(t, w.stage(w.Topology))
			w.runUntil(func() bool { return len(w.order) == zones })

			state, err := begin(forward, nil, w.Topology)
			require.NoError(t, err)
			w.stepper = stepper{State: *state}
			w.request(backward)
			w.finish()
			require.Equal(t, Done, w.Stage, w.Progress)
			require.Equal(t, [topology.Zones]string{before, before, before}, w.running, "after %d zones", zones)
		}
	}
}

func TestARollbackAfterEtcdIsLostTakesEachZoneToItsOwnImage(t *testing.T) {
	before := [topology.Zones]string{oldImage, oldImage, "registry.test/zoneproof@sha256:" + strings.Repeat("3", 64)}
	rolledBackTo := func(loseEtcd bool) [topology.Zones]string {
		w := newWorld(t)
		for i, m := range w.Machines {
			w.Machines[i].Image = before[m.Zone]
		}
		w.running, w.Before = before, before
		require.NoError(t, w.stage(w.Topology))
		w.finish()
		if loseEtcd {
			state, err := begin(forward, nil, w.Topology)
			require.NoError(t, err)
			w.stepper = stepper{State: *state}
			require.NoError(t, w.stage(w.Topology))
		}
		w.request(backward)
		w.finish()
		require.Equal(t, Done, w.Stage, w.Progress)
		return w.running
	}
	require.Equal(t, before, rolledBackTo(false))
	var err error
	if after := rolledBackTo(true); after != before {
		err = fmt.Errorf("the zones run %s", after)
	}
	knownbug.Expect(t, "etcd-forgets-an-upgrade", err, fmt.Sprint([]string{oldImage, oldImage, oldImage}))
}

func TestARollbackGoesOnAfterEtcdIsLost(t *testing.T) {
	w := newWorld(t)
	w.finish()
	w.request(backward)
	w.runUntil(func() bool { return slices.Contains(w.running[:], oldImage) })

	state, err := begin(backward, nil, w.Topology)
	require.NoError(t, err)
	w.stepper = stepper{State: *state}
	require.NoError(t, w.stage(w.Topology))
	w.finish()
	require.Equal(t, Done, w.Stage, w.Progress)
	require.Equal(t, [topology.Zones]string{oldImage, oldImage, oldImage}, w.running)
}

func TestAnOldEtcdRestartsNothing(t *testing.T) {
	third := Request{Image: "registry.test/zoneproof@sha256:" + strings.Repeat("3", 64), Pace: DefaultPace}
	for since, meanwhile := range map[string]func(*world){
		"a rollback": func(w *world) { w.request(backward) },
		"a halt":     func(w *world) { w.Policy.Paused = true },
		"a later upgrade": func(w *world) {
			w.finish()
			w.request(third)
		},
	} {
		for _, stage := range []Stage{Fetching, Evacuating, Soaking} {
			w := newWorld(t)
			w.runUntil(func() bool { return w.Stage == stage })
			old := w.State
			meanwhile(w)
			w.finish()
			running, version := w.running, w.Version

			w.stepper, w.Policy.Paused = stepper{State: old}, false
			w.finish()
			require.Equal(t, Halted, w.Stage, since)
			require.Equal(t, running, w.running, since)
			require.Equal(t, version, w.Version, since)

			// The operator can still ask for it.
			w.request(forward)
			w.finish()
			require.Equal(t, [topology.Zones]string{newImage, newImage, newImage}, w.running, since)
		}
	}
}

func TestAnOldRecordIsNotRolledBack(t *testing.T) {
	w := newWorld(t)
	w.finish()
	old := w.State
	w.request(Request{Image: "registry.test/zoneproof@sha256:" + strings.Repeat("3", 64), Pace: DefaultPace})
	w.finish()
	_, err := begin(backward, &old, w.Topology)
	require.ErrorContains(t, err, "no upgrade is recorded")
}
