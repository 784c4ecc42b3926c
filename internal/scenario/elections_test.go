package scenario

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/wal"
)

func TestWrongPromotionByReplayedPosition(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.beneath(s.a).must("SELECT pg_wal_replay_pause()")
	s.awaitBeneath(s.a, "SELECT pg_get_wal_replay_pause_state()", "paused")
	s.insert(100)
	s.awaitBeneath(s.b, countSQL(s.rows), "1")
	require.Equal(t, "0", s.beneath(s.a).must(countSQL(s.rows)))
	s.leaveBehind(s.b, 100)
	s.Kill(s.p.Name)

	s.requireRows()
	require.Equal(t, s.a.Name, s.Primary(0).Name)
}

// A standby that has restarted reports the start of its segment as received.
func TestWrongPromotionAfterAnUncleanRestart(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.leaveBehind(s.b, 1)
	s.Kill(s.p.Name, s.a.Name)
	s.Start(s.a.Name)

	s.requireRows()
	require.Equal(t, s.a.Name, s.Primary(0).Name)
}

func TestLostQuorumPromotesNobodyWithoutProof(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.leaveBehind(s.b, 100)
	s.Kill(s.p.Name, s.a.Name)
	s.requireRefusal("none provably holds every acknowledged write", "start or reconnect", s.p.Name, s.a.Name)

	// An operator's word for one disk is no second seat.
	_, err := s.operator().Vouch(t.Context(), 0, s.b.Zone)
	require.NoError(t, err)
	s.requireRefusal()

	s.Start(s.a.Name)
	s.requireRows()
	s.insert(1)
}

func TestVouchEndsTheRefusalOfRebootedSeats(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.leaveBehind(s.b, 100)
	s.Kill(s.p.Name, s.a.Name, s.b.Name)
	s.Reboot(s.a.Name, s.b.Name)
	s.requireRefusal("its disk may be old", "zoneproof vouch", s.p.Name)

	_, err := s.operator().Vouch(t.Context(), 0, s.b.Zone)
	require.NoError(t, err)
	s.requireRefusal(s.a.Name + ": its disk may be old")

	_, err = s.operator().Vouch(t.Context(), 0, s.a.Zone)
	require.NoError(t, err)
	s.requireRows()
	s.insert(1)
}

// Left to itself, PostgreSQL would give the second winner the first one's timeline number.
func TestTimelinesOfTwoWinnersAreToldApart(t *testing.T) {
	const timeline = "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)"
	s := newStage(t, dev.Options{})
	s.leaveBehind(s.b, 100)
	s.slowLink(s.a, s.b) // B's vote gets there long before B can fetch anything
	s.Kill(s.p.Name)
	s.awaitBeneath(s.a, "SELECT pg_is_in_recovery()", "f")
	s.Cut(s.a.Name)
	unheardOf := s.beneath(s.a).must("SET synchronous_commit = on;" + insertSQL(strayKey) + ";" + timeline)
	require.NoFileExists(t, walPath(s.b, unheardOf+".history"))

	s.Heal(s.p.Name)
	s.Start(s.p.Name)
	s.insert(100)
	require.Greater(t, s.beneath(s.Primary(0)).must(timeline), unheardOf)
	s.Heal(s.a.Name)
	s.requireRecovery()
}

// A standby fetches the fork's segment again from its start. Until that copy
// reaches the fork, it hides the WAL in the old timeline's file.
func TestTimelinesShortSegmentHidesNoRow(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.beneath(s.p).must("SELECT pg_switch_wal()")
	s.leaveBehind(s.b, wal.SegmentBytes/256) // about half of a segment
	s.Kill(s.b.Name)
	s.CutLink(s.p.Name, s.a.Name)
	s.flushRecord() // puts P ahead of A
	fork, err := wal.ParseLSN(s.beneath(s.p).must("SELECT pg_current_wal_lsn()"))
	require.NoError(t, err)
	const fetched = wal.SegmentBytes / 8
	require.Greater(t, int(fork%wal.SegmentBytes), 2*fetched, "the short copy must hide rows")
	s.Kill(s.p.Name)
	time.Sleep(several) // A gives up on the WAL that the cut holds
	s.Heal(s.a.Name)
	s.slowLink(s.p, s.a)
	logged := s.watchLogs(s.a)

	s.Start(s.p.Name)
	s.awaitBeneath(s.p, "SELECT pg_is_in_recovery()", "f")
	segment := s.beneath(s.p).must("SELECT pg_walfile_name(pg_current_wal_lsn())")
	s.await("A has the new timeline's history", func() bool {
		_, err := os.Stat(walPath(s.a, segment[:8]+".history"))
		return err == nil
	})
	s.Cut(s.p.Name)
	// The fetch is too quick to interrupt, so leave what a part of one would.
	require.NoFileExists(t, walPath(s.a, segment))
	output, err := exec.Command("cp", "-p", walPath(s.p, segment), walPath(s.a, "short")).CombinedOutput() // keeps the owner
	require.NoError(t, err, "%s", output)
	require.NoError(t, errors.Join(
		os.Truncate(walPath(s.a, "short"), fetched), os.Truncate(walPath(s.a, "short"), wal.SegmentBytes),
		os.Rename(walPath(s.a, "short"), walPath(s.a, segment))))
	s.Kill(s.p.Name)

	s.Start(s.b.Name)
	s.requireRows()
	require.Equal(t, s.a.Name, s.Primary(0).Name)
	require.Zero(t, logged(crashed)+logged("PANIC"))
}

func TestPartialPartitionSettles(t *testing.T) {
	s := newStage(t, dev.Options{})
	l, logged := s.write(writersIn(3, "a", "b", "c")...), s.watchLogs(s.p, s.a, s.b)
	s.CutLink(s.p.Name, s.a.Name)
	for range 10 {
		time.Sleep(time.Second)
		l.progress()
	}
	require.LessOrEqual(t, s.Primary(0).Epoch, s.p.Epoch+1)

	s.Heal(s.p.Name)
	l.finish()
	s.requireRecovery()
	require.Zero(t, logged(copying), "nodes rebuilt")
}

func TestOneWayPartition(t *testing.T) {
	s := newStage(t, dev.Options{})
	deafen := func(node dev.Process, others ...string) {
		others = append(others, "router:0", "router:1", "router:2")
		s.Do(dev.Request{Action: dev.Cut, Targets: others, Peers: []string{node.Name}, OneWay: true})
	}
	l := s.write(writersIn(3, s.b.Zone)...)

	deafen(s.a, s.p.Name, s.b.Name)
	time.Sleep(several)
	l.progress()
	s.Heal(s.a.Name)
	s.WaitWhole()
	require.Equal(t, s.p.Epoch, s.Primary(0).Epoch, "a deaf replica unseated a healthy primary")

	deafen(s.p, s.a.Name, s.b.Name)
	require.NotEqual(t, s.p.Name, s.PrimaryAfter(0, s.p.Epoch).Name)
	l.progress()
	s.Heal(s.p.Name)
	l.finish()
	s.requireRecovery()
}

func TestRewindBeforeTheNewPrimarysCheckpoint(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.insert(100_000) // dirty pages, which a checkpoint spreads over minutes
	s.strand(s.near(s.a))
	s.Kill(s.p.Name)
	s.failOver()
	logged := s.watchLogs(s.p)
	s.Heal(s.p.Name)
	s.Start(s.p.Name)

	s.requireRecovery()
	require.Equal(t, 1, logged(rewinding))
	require.Zero(t, logged(copying)+logged(crashed))
}

func TestRewindWithoutTheSharedCheckpoint(t *testing.T) {
	s := newStage(t, dev.Options{})
	p := s.beneath(s.p)
	p.must("CHECKPOINT")
	segment := p.must("SELECT pg_walfile_name(checkpoint_lsn) FROM pg_control_checkpoint()")
	p.must("SELECT pg_switch_wal()")
	s.insert(100)
	s.strand(s.near(s.a))
	p.must("CHECKPOINT") // so that P itself can start without the segment
	s.Kill(s.p.Name)
	s.failOver()
	require.NoError(t, os.Remove(walPath(s.p, segment)))
	s.insert(100)

	unseen := s.watchForStray()
	s.Heal(s.p.Name)
	s.Start(s.p.Name)
	s.requireRecovery()
	s.readOn(s.p)
	unseen()
}

func TestWALRetentionIsBoundedAndAFormerPrimaryStillRejoins(t *testing.T) {
	s := newStage(t, dev.Options{Settings: map[string]string{"wal_keep_size": "8MB"}})
	needed := s.beneath(s.p).must("SELECT pg_walfile_name(pg_current_wal_lsn())")
	s.Kill(s.p.Name)
	successor := s.PrimaryAfter(0, s.p.Epoch)
	superuser := s.beneath(successor)
	s.await("the segment that P needs is gone", func() bool {
		s.insert(1000)
		superuser.must("SELECT pg_switch_wal()")
		superuser.must("CHECKPOINT")
		left, err := filepath.Glob(walPath(successor, "????????"+needed[8:]))
		require.NoError(t, err)
		return len(left) == 0
	})

	logged := s.watchLogs(s.p)
	s.Start(s.p.Name)
	s.requireRecovery()
	require.Equal(t, 1, logged(copying))
}

// Every seat's log ends in a record that is torn at the end of a segment.
func TestTimelinesForkInsideATornRecord(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.insert(100)
	routers := s.Kill("router:0", "router:1", "router:2") // or they may hear that the record is durable, and then rightly refuse its loss
	end := s.beneath(s.p).must(fmt.Sprintf("SELECT pg_logical_emit_message(false, '', repeat('x', %d), true)", 2*wal.SegmentBytes))
	torn, err := wal.ParseLSN(end)
	require.NoError(t, err)
	for _, replica := range []dev.Process{s.a, s.b} {
		s.awaitBeneath(replica, fmt.Sprintf("SELECT pg_last_wal_receive_lsn() >= '%s'", end), "t")
	}
	seats := s.Kill(s.p.Name, s.a.Name, s.b.Name)
	s.LoseMark(seats...)
	for _, node := range []dev.Process{s.p, s.a, s.b} {
		require.NoError(t, os.Remove(walPath(node, wal.SegmentName(s.p.Epoch, torn))))
	}
	logged := s.watchLogs(s.p, s.a, s.b)
	s.Start(append(seats, routers...)...)
	s.requireRecovery()
	s.insert(5)
	s.requireEqualCopies()
	require.Zero(t, logged("PANIC")+logged("starting to copy"))
}
