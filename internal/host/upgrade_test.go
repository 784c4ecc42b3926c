package host_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/upgrade"
	"zoneproof/internal/host"
	"zoneproof/internal/topology"
)

func (f *fleet) awaitControl() {
	f.await("the control plane", func() error {
		_, err := f.operate("control", "status")
		return err
	})
}

// assertRunning asks the kernel which binary each process runs.
func (f *fleet) assertRunning(image string) {
	for machine := range f.ips {
		for name, pid := range f.awaitImage(machine, image) {
			binary, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
			require.NoError(f.t, err)
			assert.Contains(f.t, binary, image[len(image)-64:], name)
		}
	}
}

func TestUpgradeAndRollbackCauseNoError(t *testing.T) {
	f := startFleet(t, 2, false)
	v2 := f.push("v2", f.release("v2", "two"))
	f.awaitControl()
	finish := f.sell()

	var progress string
	upgraded := make(chan error, 1)
	go func() {
		var err error
		progress, err = f.operate("upgrade", "--image", f.registry+"/zoneproof:v2", "--soak", "1s")
		upgraded <- err
	}()
	f.await("the second zone", func() error {
		shown, err := f.operate("upgrade", "--status", "--json")
		if err != nil {
			return err
		}
		var state upgrade.State
		require.NoError(t, json.Unmarshal([]byte(shown), &state))
		require.True(t, state.Running(), shown)
		return unless(slices.Contains(state.Finished[:], true) && state.Stage == upgrade.Restarting, "%s", shown)
	})
	t.Log("every service dies halfway, and the registry never returns")
	f.signal(syscall.SIGKILL, services...)
	f.awaitWhole()
	f.start("metadata", "control")
	require.NoError(t, <-upgraded)
	t.Log(progress)
	assert.Contains(t, progress, "(3 of 3)")
	f.assertRunning(v2)

	progress, err := f.operate("upgrade", "--rollback")
	require.NoError(t, err)
	t.Log(progress)
	f.assertRunning(f.v1)
	f.awaitWhole()
	assert.NotEmpty(t, f.awaitStatus(a, "a status", func(*host.Status) bool { return true }).Process("router:0").Lingering)

	report := finish()
	assert.Empty(t, report.Errors)
	assert.Empty(t, report.Outages)
	for machine := range f.ips {
		f.awaitStatus(machine, "the replaced routers to end with their clients", func(s *host.Status) bool {
			return !slices.ContainsFunc(s.Processes, func(p host.Process) bool { return len(p.Lingering) > 0 || p.Restarts > 0 })
		})
	}
}

func TestUpgradeHaltsOnABadImage(t *testing.T) {
	f := startFleet(t, 1, false)
	f.push("foreign", f.writeProgram("foreign", []byte("no program")))
	f.push("crashing", f.writeProgram("crashing", []byte(crashingRelease)))
	f.awaitControl()
	var before []map[string]int
	for machine := range f.ips {
		before = append(before, f.awaitImage(machine, f.v1))
	}
	changed := func() (machines int) {
		for machine := range f.ips {
			status := f.awaitStatus(machine, "a status", func(*host.Status) bool { return true })
			if slices.ContainsFunc(status.Processes, func(p host.Process) bool { return p.PID != before[machine][p.Name] }) {
				machines++
			}
		}
		return machines
	}
	finish := f.sell()

	_, err := f.operate("upgrade", "--image", f.registry+"/zoneproof:foreign", "--grace", "1s")
	require.ErrorContains(t, err, "its binary does not run on this machine")
	assert.Zero(t, changed())

	_, err = f.operate("upgrade", "--image", f.registry+"/zoneproof:crashing")
	require.ErrorContains(t, err, "keeps ending on the new image")
	assert.Equal(t, 1, changed())

	_, err = f.operate("upgrade", "--rollback")
	require.NoError(t, err)
	f.assertRunning(f.v1)
	f.awaitWhole()
	assert.Equal(t, 1, changed())
	assert.Empty(t, finish().Errors)
}

func TestAMovedSeatKeepsItsDiskUntilTheShardIsWhole(t *testing.T) {
	f := startFleet(t, 1, true)
	f.awaitControl()
	finish := f.sell()

	f.signal(syscall.SIGKILL, f.ips[spare], "registry")
	require.NoError(t, os.RemoveAll(f.path(spare, "host", "data", "images")))
	_, err := f.operate("drain", "machine:"+f.ips[a])
	require.NoError(t, err)
	f.awaitWhole()
	f.signal(syscall.SIGKILL, "control")

	// This version skips the move's record, as if it were over already.
	f.offer(a, func(next *topology.Topology) {
		next.Shards[0].Seats[0] = topology.Seat{Address: f.ips[spare] + ":7400", Incarnation: 2, Machine: f.ips[spare]}
	})
	f.awaitStatus(a, "the old node to stop", func(s *host.Status) bool {
		node := s.Process("node:0a")
		return node.PID == 0 && node.Problem != ""
	})
	f.start(f.ips[spare])
	f.awaitStatus(spare, "the newcomer to ask for credentials", func(s *host.Status) bool {
		return s.Process("node:0a") != nil && s.Process("node:0a").Problem != ""
	})
	assert.DirExists(t, f.path(a, "node-0a", "moved-1", "postgres"))

	f.start("control")
	f.awaitStatus(a, "the old disk to go", func(s *host.Status) bool { return s.Process("node:0a") == nil })
	assert.NoDirExists(t, f.path(a, "node-0a"))
	assert.Contains(t, f.awaitImage(spare, f.v1), "node:0a")
	f.awaitWhole()
	assert.Empty(t, finish().Errors)
}
