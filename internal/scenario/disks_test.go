package scenario

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/health"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/dev/proctree"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/provision"
	"zoneproof/internal/terse"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// An election that doesn't finish still raises the epoch on the old disk, which
// must not make it look current.
func TestOldDiskElectsNobodyUntilThePrimaryReturns(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(*stage){
		"mark kept": func(s *stage) { s.Kill(s.a.Name); s.Start(s.a.Name) },
		"mark lost": func(s *stage) { s.Reboot(s.a.Name) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, dev.Options{})
			s.Kill(s.a.Name, s.b.Name)
			s.SaveDisk(s.a.Name)
			s.Start(s.a.Name)
			s.insert(100)
			epoch := s.Primary(0).Epoch
			s.Kill(s.p.Name, s.a.Name)
			s.RollBack(s.a.Name)

			s.slowLink(s.p, s.a)
			s.slowLink(s.p, s.b)
			s.Start(s.b.Name)
			restart(s)
			s.Start(s.p.Name)
			s.await("A has voted", func() bool { return s.Process(s.a.Name).Epoch > epoch })
			s.Cut(s.p.Name)
			restart(s)
			s.Kill(s.p.Name)
			s.requireRefusal(s.a.Name+": its disk", s.p.Name)

			s.Heal(s.p.Name)
			s.Start(s.p.Name)
			s.requireRecovery()
		})
	}
}

func TestWipedSeatCatchesUpBeforeItVotes(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.leaveBehind(s.b, 100)
	s.Kill(s.p.Name, s.a.Name)
	s.Wipe(s.a.Name)
	s.Reboot(s.a.Name)
	s.requireRefusal(s.a.Name + ": its disk is old or empty")
	_, err := s.operator().Vouch(t.Context(), 0, s.a.Zone)
	require.ErrorContains(t, err, "this disk is empty")

	s.Heal(s.p.Name)
	s.Start(s.p.Name)
	s.requireRecovery()
	s.Kill(s.p.Name) // the new copy counts now
	s.insert(1)
	s.requireRows()
}

// The primary never hears of its successor. Only the marks of the other two know that there was one.
func TestSeatsThatLostTheirDisksFollowNoDeposedPrimary(t *testing.T) {
	s := newStage(t, dev.Options{})
	epoch := s.Primary(0).Epoch
	s.Cut(s.p.Name)
	s.PrimaryAfter(0, epoch)
	s.insert(50)
	s.Kill(s.a.Name, s.b.Name)
	s.Wipe(s.a.Name, s.b.Name)
	s.Start(s.a.Name, s.b.Name)
	time.Sleep(3 * time.Second) // it redials, and so drops what they had sent before
	s.Heal(s.p.Name)
	s.requireRefusal("two seats have lost data", "vouch for "+s.p.Name)
}

func TestBothReplicasWipedUnderALivePrimary(t *testing.T) {
	s := newStage(t, dev.Options{})
	l := s.write(writersIn(3, s.a.Zone)...)
	s.Kill(s.a.Name, s.b.Name)
	s.Wipe(s.a.Name, s.b.Name)
	s.Start(s.a.Name, s.b.Name)
	l.progress()
	s.WaitWhole()
	s.Kill(s.p.Name)
	l.progress()
	l.finish()
	s.requireRows()
}

// Only the newcomer is given the new version. It spreads from there.
func TestSeatMovesByANewTopologyVersion(t *testing.T) {
	s := newStage(t, dev.Options{Direct: true})
	s.Unsteady()
	l := s.write(writersIn(3, s.a.Zone)...)
	next, err := topology.Read(filepath.Join(s.Dir(), topology.File))
	require.NoError(t, err)
	next.Parent = next.Digest()
	next.Version++
	seat := &next.Shards[0].Seats[routerIn(s.b.Zone)]
	address := netip.MustParseAddrPort(seat.Address)
	// With no proxy, the cluster's second port is spare.
	seat.Address = netip.AddrPortFrom(address.Addr(), address.Port()+1).String()
	seat.Incarnation++

	home := provision.Home(t.TempDir())
	require.NoError(t, os.CopyFS(home.Config(), os.DirFS(provision.Home(filepath.Dir(s.b.DataDir)).Config())))
	require.NoError(t, next.Write(filepath.Join(home.Config(), topology.File)))
	newcomer := exec.Command(devtest.Binary(t), "node",
		"--config", home.Config(), "--data", home.Data(), "--run", t.TempDir(), "--listen", seat.Address)
	newcomer.Stderr, newcomer.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	wait, err := proctree.Start(newcomer, nil)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, newcomer.Process.Signal(syscall.SIGTERM))
		wait()
		require.True(t, newcomer.ProcessState.Success(), newcomer.ProcessState)
	})

	s.await("the routers use the new version", func() bool {
		status, err := s.operator().Status(t.Context())
		return err == nil && status.Topology == next.Version && status.Shards[0].State == health.Whole
	})
	s.await("the old node has retired", func() bool {
		return s.Process(s.b.Name).Why == "this seat has moved to another machine; stop this node"
	})
	linked := 0
	for range 50 {
		status, err := s.operator().Status(t.Context())
		require.NoError(t, err)
		if status.Shards[0].Seats[routerIn(s.b.Zone)].Why == "" {
			linked++
		}
		time.Sleep(2 * tick)
	}
	require.GreaterOrEqual(t, linked, 40, "the old node keeps displacing the newcomer's links")

	s.Kill(s.p.Name) // nothing commits now without the newcomer
	l.progress()
	l.finish()
	s.requireRows()
}

func TestStalledDiskGivesWayToAStandby(t *testing.T) {
	s := newStage(t, dev.Options{DiskFaults: true})
	l := s.write(writersIn(3, s.p.Zone)...)
	s.StallDisk(s.p.Name)
	successor := s.PrimaryAfter(0, s.p.Epoch)
	require.NotEqual(t, s.p.Name, successor.Name)
	l.progress()
	time.Sleep(several)
	status, err := s.operator().Status(t.Context())
	require.NoError(t, err)
	require.NotEqual(t, wire.Primary, status.Shards[0].Seats[routerIn(s.p.Zone)].Role)

	s.MendDisk(s.p.Name)
	s.WaitWhole()
	l.progress()
	l.finish()
	s.requireRecovery()
	require.Equal(t, successor.Name, s.Primary(0).Name)
}

func TestFullDiskHandsOverToAStandby(t *testing.T) {
	s := newStage(t, dev.Options{DiskFaults: true})
	l := s.write(writersIn(3, s.p.Zone)...)
	s.FillDisk(s.p.Name)
	require.NotEqual(t, s.p.Name, s.PrimaryAfter(0, s.p.Epoch).Name)
	l.progress()
	s.awaitStatus(health.Degraded, s.p.Name)

	s.MendDisk(s.p.Name)
	l.finish()
	s.requireRecovery()
}

// A router holds new requests for the first 2 s of an outage, which is ten syncs of a slow disk.
func TestAPlannedFailoverMakesFewSyncs(t *testing.T) {
	s := newStage(t, dev.Options{DiskFaults: true})
	syncs := func() int { return s.Syncs(s.a.Name) + s.Syncs(s.b.Name) }
	before := syncs()
	s.switchover(0, s.a.Zone)
	made := syncs() - before
	knownbug.Expect(t, "switchover-once-stalled-eight-seconds", terse.Choose(made <= 10, nil, fmt.Errorf("the replicas made %d syncs", made)), "syncs")
}
