package host_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/upgrade"
	"zoneproof/internal/host"
	"zoneproof/internal/topology"
)

// assertRunning asks the kernel which binary each process runs.
func (f *fleet) assertRunning(image string) {
	for machine := range machines {
		for name, pid := range f.awaitImage(machine, image) {
			binary, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
			require.NoError(f.t, err)
			assert.Contains(f.t, binary, image[len(image)-64:], name)
		}
	}
}

func TestUpgradeAndRollbackCauseNoError(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2)
	v2 := f.push("v2", f.release("two"))
	finish := f.sell()

	conn, err := pgconn.Connect(t.Context(), f.URLs[a])
	require.NoError(t, err)
	doomed, err := pgconn.Connect(t.Context(), f.URLs[a])
	require.NoError(t, err)

	var progress string
	upgraded := make(chan error, 1)
	go func() {
		var err error
		progress, err = f.operate("upgrade", "--image", f.repository+":v2", "--soak", "1s")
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
	f.signalServices(syscall.SIGKILL)
	f.awaitWhole()
	f.Start(services...)
	require.NoError(t, <-upgraded)
	t.Log(progress)
	assert.Contains(t, progress, "(3 of 3)")
	f.assertRunning(v2)

	t.Log(f.Operator("upgrade", "--rollback"))
	f.assertRunning(f.v1)
	f.awaitWhole()
	assert.NotEmpty(t, f.status(a).Process("router:0").Lingering)

	t.Log("the sessions of a replaced router are listed, and can be ended")
	lister, err := pgconn.Connect(t.Context(), f.URLs[a])
	require.NoError(t, err)
	awaitListed := func(session *pgconn.PgConn, action string, want int) {
		f.await("the list of sessions", func() error {
			result := lister.ExecParams(t.Context(), fmt.Sprintf("SELECT %s FROM pg_stat_activity WHERE pid = %d", action, session.PID()), nil, nil, nil, nil).Read()
			return unless(result.Err == nil && len(result.Rows) == want, "%d rows: %v", len(result.Rows), result.Err)
		})
	}
	awaitListed(conn, "pid", 1)
	awaitListed(doomed, "pg_terminate_backend(pid)", 0)
	require.Error(t, doomed.Exec(t.Context(), "SELECT 1").Close())
	require.NoError(t, lister.Close(t.Context()))

	t.Log("a cancel request reaches a session on a router that was replaced twice")
	canceled := make(chan error, 1)
	go func() { canceled <- conn.Exec(t.Context(), "SELECT pg_sleep(600)").Close() }()
	f.await("the cancel", func() error {
		require.NoError(t, conn.CancelRequest(t.Context()))
		return unless(len(canceled) > 0, "the statement runs")
	})
	require.ErrorContains(t, <-canceled, "57014")
	require.NoError(t, conn.Close(t.Context()))

	report := finish()
	assert.Empty(t, report.Errors)
	assert.Empty(t, report.Outages)
	for machine := range machines {
		f.awaitStatus(machine, "the replaced routers to end with their clients", func(s *host.Status) bool {
			return !slices.ContainsFunc(s.Processes, func(p host.Process) bool { return len(p.Lingering) > 0 || p.Restarts > 0 })
		})
	}
}

func TestUpgradeHaltsOnABadImage(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1)
	f.push("foreign", "no program")
	f.push("crashing", crashingRelease)
	var before []map[string]int
	for machine := range machines {
		before = append(before, f.awaitImage(machine, f.v1))
	}
	changed := func() (count int) {
		for machine := range machines {
			status := f.status(machine)
			if slices.ContainsFunc(status.Processes, func(p host.Process) bool { return p.PID != before[machine][p.Name] }) {
				count++
			}
		}
		return count
	}
	finish := f.sell()

	_, err := f.operate("upgrade", "--image", f.repository+":foreign", "--grace", "1s")
	require.ErrorContains(t, err, "its binary does not run on this machine")
	assert.Zero(t, changed())

	_, err = f.operate("upgrade", "--image", f.push("earlier", "#!/bin/sh\necho zoneproof version 0.3.1\n"))
	require.ErrorContains(t, err, "release 0.3.1, which does not run beside this one")
	assert.Zero(t, changed())

	_, err = f.operate("upgrade", "--image", f.repository+":crashing")
	require.ErrorContains(t, err, "keeps ending on the new image")
	assert.Equal(t, 1, changed())

	_, err = f.operate("upgrade", "--rollback")
	require.NoError(t, err)
	f.assertRunning(f.v1)
	f.awaitWhole()
	assert.Equal(t, 1, changed())
	assert.Empty(t, finish().Errors)
}

// Hosts that restart on another binary stand for a package that was installed. The processes keep the earlier one.
func TestARollbackToAProgramThatIsGoneHalts(t *testing.T) {
	t.Parallel()
	f := startFleetOn(t, 1, "")
	same := f.push("v1", f.release(""))
	f.Operator("upgrade", "--image", same, "--soak", "0s")
	f.Operator("upgrade", "--rollback") // that program is not gone
	for machine := range machines {
		f.awaitStatus(machine, "what a second rehearsal needs", func(s *host.Status) bool { return s.Image(same).InUse && s.Image(same).Release != "" })
	}

	f.Binary = filepath.Join(t.TempDir(), "zoneproof")
	install := exec.Command("install", "/dev/stdin", f.Binary) // a file that this process wrote could still be open in a forked child
	install.Stdin = strings.NewReader(f.release("two"))
	require.NoError(t, install.Run())
	f.Signal(syscall.SIGKILL, f.hosts(machines...)...)
	f.Start(f.hosts(machines...)...)
	for machine := range machines {
		f.awaitImage(machine, "")
	}
	installed := f.push("v2", f.release("two"))
	f.Operator("upgrade", "--image", installed, "--soak", "0s")
	_, err := f.operate("upgrade", "--rollback")
	require.ErrorContains(t, err, "has the new release installed")
	f.assertRunning(installed)
}

func TestAMovedSeatKeepsItsDiskUntilTheShardIsWhole(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1)
	finish := f.sell()

	f.Signal(syscall.SIGKILL, f.hosts(spare)...)
	require.NoError(t, syscall.Kill(f.registry.PID, syscall.SIGKILL))
	require.NoError(t, os.RemoveAll(f.path(spare, "host", "data", "images")))
	_, err := f.operate("drain", "machine:"+f.names[a])
	require.NoError(t, err)
	f.awaitWhole()
	f.Signal(syscall.SIGKILL, "control:0")

	// This version skips the move's record, as if it were over already.
	f.offer(func(next *topology.Topology) {
		next.Shards[0].Seats[0] = topology.Seat{Address: f.names[spare] + ":7400", Incarnation: 2, Machine: f.names[spare]}
	})
	f.awaitStatus(a, "the old node to stop", func(s *host.Status) bool {
		node := s.Process("node:0a")
		return node.PID == 0 && node.Problem != ""
	})
	f.Start(f.hosts(spare)...)
	f.awaitStatus(spare, "the newcomer to ask for credentials", func(s *host.Status) bool {
		return s.Process("node:0a") != nil && s.Process("node:0a").Problem != ""
	})
	assert.DirExists(t, f.path(a, "node-0a", "moved-1", "postgres"))

	f.Start("control:0")
	f.awaitStatus(a, "the old disk to go", func(s *host.Status) bool { return s.Process("node:0a") == nil })
	assert.NoDirExists(t, f.path(a, "node-0a"))
	assert.Contains(t, f.awaitImage(spare, f.v1), "node:0a")
	f.awaitWhole()
	assert.Empty(t, finish().Errors)
}
