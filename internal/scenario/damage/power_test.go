package damage

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/wal"
)

// cutPower ends every node. P's disk loses WAL that it had called durable, and keeps the
// page of a DELETE from there. P still has the longest log, so only it can win.
func (s *shard) cutPower() {
	s.lead(s.p)
	epoch := s.Primary(0).Epoch
	s.Kill(s.a.Name, s.b.Name)
	s.beneath(s.p, "SELECT pg_switch_wal()")
	s.beneath(s.p, "SELECT pg_logical_emit_message(true, 'test', 'a commit')")
	kept, err := wal.ParseLSN(s.beneath(s.p, "SELECT pg_logical_emit_message(false, 'test', 'only on P', true)"))
	require.NoError(s.t, err)
	s.leaveOpen(s.p, "DELETE FROM cold WHERE k <= 100")
	s.evict(s.p, "cold")
	s.Kill(s.p.Name)
	at := int(kept % wal.SegmentBytes)
	s.overwrite(dataPath(s.p, "pg_wal/"+wal.SegmentName(epoch, kept)), at, make([]byte, wal.SegmentBytes-at))
}

func TestWinnerWhosePagesMayBeAheadOnlyHandsOver(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.cutPower()
	logPath := s.p.Log
	before, err := os.ReadFile(logPath)
	require.NoError(t, err)

	s.LoseMark(s.p.Name, s.a.Name, s.b.Name)
	s.Start(s.p.Name, s.a.Name, s.b.Name)
	s.must("INSERT INTO notes VALUES ('after')")
	require.Equal(t, coldRows, s.must(readCold))
	s.requireMended()

	log, err := os.ReadFile(logPath)
	require.NoError(t, err)
	doubted, _, copied := strings.Cut(string(log[len(before):]), "starting to copy")
	require.True(t, copied)
	require.Contains(t, doubted, "elected")
	require.NotRegexp(t, "role changed.*primary", doubted)
}

// alter changes a setting of some nodes' PostgreSQL.
func (s *shard) alter(how string, nodes ...dev.Process) {
	for _, node := range nodes {
		for _, sql := range []string{"ALTER SYSTEM " + how, "SELECT pg_reload_conf()"} {
			s.await(sql+" succeeds on "+node.Name, func() bool {
				_, err := s.peek(node, sql)
				return err == nil
			})
		}
	}
}

// An ANALYZE would commit under the id of the DELETE, and a VACUUM would then remove its rows on every seat.
func TestWinnerWhosePagesMayBeAheadVacuumsNothing(t *testing.T) {
	s := newShard(t, dev.Options{Settings: map[string]string{ // autovacuum itself finds no work
		"autovacuum_naptime": "1s", "autovacuum_vacuum_insert_threshold": "-1",
		"autovacuum_vacuum_threshold": "1000000", "autovacuum_analyze_threshold": "1000000",
	}})
	s.lead(s.p)
	// Neither replica can take over until it has replayed P's last commit.
	s.beneath(s.a, "ALTER SYSTEM SET recovery_min_apply_delay = '1h'")
	s.beneath(s.b, "ALTER SYSTEM SET recovery_min_apply_delay = '1h'")
	s.cutPower()
	s.LoseMark(s.p.Name, s.a.Name, s.b.Name)
	s.Start(s.p.Name, s.a.Name, s.b.Name)
	s.awaitWhy(s.p, "waiting for a replica to take over")
	time.Sleep(4 * time.Second) // several naps
	s.alter("RESET recovery_min_apply_delay", s.a, s.b)
	s.must("INSERT INTO notes VALUES ('after')")
	require.Equal(t, coldRows, s.must(readCold))
	s.requireMended()
}

// B has lost its disk too, and could copy P long before A has replayed enough to take over.
func TestWinnerWhosePagesMayBeAheadIsNotCopiedWhileAReplicaReplays(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.lead(s.p)
	s.beneath(s.a, "ALTER SYSTEM SET recovery_min_apply_delay = '1h'")
	s.cutPower()
	s.LoseMark(s.p.Name, s.a.Name, s.b.Name)
	s.Wipe(s.b.Name)
	s.Start(s.p.Name, s.a.Name, s.b.Name)
	s.awaitWhy(s.p, "waiting for a replica to take over")
	time.Sleep(4 * time.Second) // enough for a copy
	t.Log("nor is it copied once that replica has gone")
	s.Kill(s.a.Name)
	s.awaitBriefly(func() bool { return strings.Contains(s.Process(s.b.Name).Why, "its last try failed") })
	require.NoDirExists(t, dataPath(s.b, ""))
	s.Start(s.a.Name)
	s.alter("RESET recovery_min_apply_delay", s.a)
	s.must("INSERT INTO notes VALUES ('after')")
	require.Equal(t, coldRows, s.must(readCold))
	s.requireMended()
}

// The first vouch is for P's log, and says nothing of its pages.
func TestLastSeatWhosePagesAreAheadServesOnlyAtAnOperatorsWord(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.cutPower()
	s.LoseMark(s.p.Name)
	s.Wipe(s.a.Name, s.b.Name)
	s.Start(s.p.Name, s.a.Name, s.b.Name)
	vouch := func() bool {
		_, err := s.operator().Vouch(t.Context(), 0, s.p.Zone)
		return err == nil
	}
	s.awaitWhy(s.p, "two seats have lost data")
	s.await("P takes the first vouch", vouch)
	s.awaitWhy(s.p, "cold may have changes that never committed")
	s.awaitBriefly(func() bool { return strings.Contains(s.Process(s.a.Name).Why, "its last try failed") })
	require.NoDirExists(t, dataPath(s.a, ""))
	s.await("the shard serves", func() bool {
		if strings.Contains(s.Process(s.p.Name).Why, "never committed") {
			vouch()
		}
		_, err := s.once(0, "INSERT INTO notes VALUES ('after')")
		return err == nil
	})
}
