package damage

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
)

// logMegabytes has a primary flush WAL, with no wait for a replica. The returned function spoils a byte near the start of that.
func (s *shard) logMegabytes(node dev.Process, megabytes string) (spoil func()) {
	first := s.beneath(node, "SELECT min(pg_logical_emit_message(false, 'test', repeat('x', 100000), true)) FROM generate_series(1, 10 * "+megabytes+")")
	at, err := wal.ParseLSN(first)
	require.NoError(s.t, err)
	at = at.PageStart() - 4000
	segment := s.beneath(node, "SELECT pg_walfile_name('"+at.String()+"')")
	return func() { s.overwrite(dataPath(node, "pg_wal/"+segment), int(at%wal.SegmentBytes), []byte("y")) }
}

// spoilFileMap leaves a node's PostgreSQL able to replay, but not to start a session.
func (s *shard) spoilFileMap(node dev.Process) {
	s.overwrite(dataPath(node, "global/pg_filenode.map"), 20, []byte("rot"))
}

func (s *shard) hasSaid(node dev.Process, phrase string) bool {
	log, err := os.ReadFile(node.Log)
	require.NoError(s.t, err)
	return strings.Contains(string(log), phrase)
}

// After the reboot it takes all three votes to win, and P has the most WAL.
func TestAShardOutlivesAWinnerThatCannotBePromoted(t *testing.T) {
	t.Parallel()
	for name, unreadable := range map[string]bool{"it starts no session": false, "the WAL that only it has is damaged": true} {
		t.Run(name, func(t *testing.T) {
			s := newShard(t, dev.Options{})
			s.must("INSERT INTO notes VALUES ('before')")
			s.lead(s.p)
			s.Kill(s.a.Name, s.b.Name)
			spoilWAL := s.logMegabytes(s.p, "3")
			s.Kill(s.p.Name)
			if unreadable {
				spoilWAL()
			} else {
				s.spoilFileMap(s.p)
			}
			s.Reboot(s.p.Name, s.a.Name, s.b.Name)

			s.must("INSERT INTO notes VALUES ('after')")
			// It logs that when its last offer has ended, which may be after its heir leads.
			s.await("P says why it has made way", func() bool { return s.hasSaid(s.p, "keeps failing to lead") })
			s.requireMended()
			require.Equal(t, "2", s.must("SELECT count(DISTINCT note) FROM notes"))
		})
	}
}

// The peers' logs end with a switch of segments, whose blank pages are no damage.
func TestAWinnerThatCannotBePromotedGivesItsWALPastASwitchOfSegments(t *testing.T) {
	const switchSegments = "SELECT pg_logical_emit_message(false, 'test', '', true) FROM pg_switch_wal()"
	s := newShard(t, dev.Options{})
	s.must("INSERT INTO notes VALUES ('before')")
	s.Steady()
	s.lead(s.p)
	winner := s.p
	s.beneath(winner, switchSegments) // so the next is early in its segment
	s.awaitReplay()
	_, lift := s.StopAllAt(stop.AfterSegment)
	hasSegment := fmt.Sprintf("SELECT (lsn - '0/0') %% %d = 0 OR lsn >= '%s' FROM pg_last_wal_receive_lsn() lsn", wal.SegmentBytes, s.beneath(winner, switchSegments))
	s.awaitBeneath(s.a, hasSegment, "t")
	s.awaitBeneath(s.b, hasSegment, "t")
	s.Kill(s.a.Name, s.b.Name)
	lift()
	s.logMegabytes(winner, "1")
	s.Kill(winner.Name)
	s.spoilFileMap(winner)
	s.Reboot(winner.Name, s.a.Name, s.b.Name)

	s.must("INSERT INTO notes VALUES ('after')")
	s.await("P says why it has made way", func() bool { return s.hasSaid(winner, "keeps failing to lead") })
	require.Equal(t, "2", s.must("SELECT count(DISTINCT note) FROM notes"))
	require.False(t, s.hasSaid(winner, "the WAL that only this seat has is damaged"))
}

// B led first, and flushed WAL that nobody else has. A is down, so the later writes are on no other disk than P's.
func TestAWinnerThatCannotBePromotedMakesWayForAPeerThatHasDiverged(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.lead(s.b)
	s.Kill(s.p.Name, s.a.Name)
	s.logMegabytes(s.b, "1")
	s.Kill(s.b.Name)
	s.Start(s.p.Name, s.a.Name)
	s.must("INSERT INTO notes VALUES ('later')")
	s.Kill(s.p.Name, s.a.Name)
	s.spoilFileMap(s.p)
	s.Start(s.p.Name, s.b.Name)

	s.await("P has tried to make way", func() bool { return s.hasSaid(s.p, "keeps failing to lead") })
	_, err := s.once(strings.Index("abc", s.b.Zone), "INSERT INTO notes VALUES ('last')")
	s.Start(s.a.Name)
	require.Equal(t, "later", s.must("SELECT max(note) FROM notes"))
	knownbug.Expect(t, "winner-cannot-be-promoted", err, "40001")
}

// B has missed two epochs. A is down, so the writes of those are on no other disk than P's.
func TestAWinnerThatCannotBePromotedHandsOnEpochsThatItsPeerHasMissed(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.lead(s.p)
	s.Kill(s.b.Name)
	for _, note := range []string{"first", "second"} {
		s.Start(s.Kill(s.Primary(0).Name)...)
		s.must("INSERT INTO notes SELECT '" + note + "' FROM generate_series(1, 80000)")
	}
	s.Kill(s.p.Name, s.a.Name)
	s.spoilFileMap(s.p)
	s.Start(s.p.Name, s.b.Name)

	s.must("INSERT INTO notes VALUES ('third')")
	require.Equal(t, "3", s.beneath(s.b, "SELECT count(DISTINCT note) FROM notes"))
	s.Start(s.a.Name)
	s.requireMended()
}
