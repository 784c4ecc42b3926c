package host_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/dev/proctree"
	"zoneproof/internal/host"
	"zoneproof/internal/topology"
)

// damage flips a byte in the files of a machine's cache that match.
func (f *fleet) damage(machine int, pattern string) {
	files, err := filepath.Glob(f.path(machine, "host", "data", "images", "*", pattern))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, files)
	for _, file := range files {
		content, err := os.ReadFile(file)
		require.NoError(f.t, err)
		content[len(content)/2] ^= 0xff
		require.NoError(f.t, os.Remove(file)) // a binary that runs can't be written to
		require.NoError(f.t, os.WriteFile(file, content, 0o700))
	}
}

func TestMachinesRestartWithEveryServiceFrozenOrDead(t *testing.T) {
	f := startFleet(t, 1, false)
	finish := f.sell()
	reboot := func(machine int, whileOff func()) {
		f.powerOff(machine)
		whileOff()
		f.start(f.ips[machine])
		f.awaitImage(machine, f.v1)
		f.awaitWhole()
	}

	f.signal(syscall.SIGSTOP, services...)
	reboot(a, func() {})
	t.Log("a damaged binary is unpacked again")
	reboot(b, func() { f.damage(b, "zoneproof") })

	f.signal(syscall.SIGKILL, services...)
	reboot(a, func() {})
	t.Log("an image that is damaged throughout comes from another host")
	reboot(c, func() { f.damage(c, "*") })
	assert.Zero(t, finish().All.GaveUp)

	t.Log("the whole fleet starts from its disks")
	for machine := range f.ips {
		f.powerOff(machine)
	}
	f.start(f.ips...)
	f.awaitWhole()
}

func TestProcessesOutliveTheirHost(t *testing.T) {
	f := startFleet(t, 1, false)
	before := f.awaitImage(a, f.v1)
	finish := f.sell()

	// It has a node's arguments, folder and session, but no host started it.
	stranger := exec.Command("sh", "node", "--config", f.path(a, "node-0a", "config"), "--data", f.path(a, "node-0a", "data"), "--listen", ":7400")
	stranger.Dir, stranger.SysProcAttr = f.path(a, "node-0a"), &syscall.SysProcAttr{Setsid: true}
	require.NoError(t, os.WriteFile(f.path(a, "node-0a", "node"), []byte("sleep 600\n"), 0o600))
	_, err := proctree.Start(stranger, nil)
	require.NoError(t, err)
	strangerID := proctree.Identify(stranger.Process.Pid)

	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		f.signal(signal, f.ips...)
		f.awaitWhole()
		f.start(f.ips...)
		assert.Equal(t, before, f.awaitImage(a, f.v1))
	}
	assert.Empty(t, finish().Errors)

	t.Log("a host restarts what an earlier one started")
	require.NoError(t, syscall.Kill(before["node:0a"], syscall.SIGKILL))
	f.awaitStatus(a, "a restart", func(s *host.Status) bool { return s.Process("node:0a").Restarts == 1 })
	f.awaitWhole()
	shown, err := f.command("host", "status", "--config", f.path(a, "host", "config"))
	require.NoError(t, err)
	assert.Regexp(t, `router:0 +ready`, shown)

	stop := append([]string{"host", "stop"}, f.hostFolders(a)...)
	_, err = f.command(stop...)
	require.ErrorContains(t, err, "stop it first")
	f.signal(syscall.SIGTERM, f.ips[a])
	shown, err = f.command(stop...)
	require.NoError(t, err)
	assert.Equal(t, "Stopped 2 processes.", shown)
	assert.Equal(t, proctree.Running, strangerID.State())
}

func TestAWrongTopologyDoesNotStopTheFleet(t *testing.T) {
	f := startFleet(t, 1, false)
	crashing := f.push("crashing", f.writeProgram("crashing", []byte(crashingRelease)))
	f.signal(syscall.SIGKILL, "control")
	machines := []int{a, b, c}
	var before []map[string]int
	for machine := range machines {
		before = append(before, f.awaitImage(machine, f.v1))
	}
	finish := f.sell()
	everywhere := func(image string) func(*topology.Topology) {
		return func(next *topology.Topology) {
			for i := range next.Machines {
				next.Machines[i].Image = image
			}
		}
	}
	// Only one host is told, so the others learn of each version by gossip.
	untouched := func(problem string, edit func(*topology.Topology)) {
		version := f.offer(a, edit)
		for machine := range machines {
			f.awaitStatus(machine, problem, func(s *host.Status) bool {
				return s.Topology == version && !slices.ContainsFunc(s.Processes, func(p host.Process) bool { return !strings.Contains(p.Problem, problem) })
			})
			assert.Equal(t, before[machine], f.awaitImage(machine, f.v1))
		}
	}

	untouched("no longer assigns it here", func(next *topology.Topology) {
		for zone := range topology.Zones {
			next.Shards[0].Seats[zone].Machine, next.Routers[zone].Machine = "", ""
		}
	})
	untouched("waiting for image", func(next *topology.Topology) {
		next.Shards, next.Routers = f.first.Shards, f.first.Routers
		everywhere(f.registry + "/zoneproof@sha256:" + strings.Repeat("0", 64))(next)
	})

	t.Log("an image that crashes costs the shard one replica, and no router")
	f.offer(a, everywhere(crashing))
	var lost []string
	for machine := range machines {
		f.awaitStatus(machine, "the node to crash, or be held back", func(s *host.Status) bool {
			node, router := s.Processes[0], s.Processes[1]
			crashed := node.Image == crashing && node.Failures >= 3
			if router.Failures < 3 || (!crashed && !strings.Contains(node.Problem, "its restart waits")) {
				return false
			}
			assert.Equal(t, []int{before[machine][router.Name]}, router.Lingering)
			return true
		})
	}
	f.await("a replica to be lost", func() error {
		lost = nil
		for machine := range machines {
			if node := f.awaitStatus(machine, "a status", func(*host.Status) bool { return true }).Processes[0]; node.Image == crashing {
				lost = append(lost, node.Name)
			}
		}
		return unless(len(lost) > 0, "none is")
	})
	assert.Len(t, lost, 1)

	f.offer(a, everywhere(f.v1))
	for machine := range machines {
		f.awaitImage(machine, f.v1)
	}
	f.awaitWhole()
	assert.Empty(t, finish().Errors)
}
