package scenario

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/health"
	"zoneproof/internal/lab/dev"
)

const (
	diskFull      = "53100"
	dataCorrupted = "XX001"
	readCold      = "SELECT count(*) FROM cold"
)

// A statement that fails to extend its table writes too little WAL to stop PostgreSQL.
func TestPrimaryWithNoFreeBlockHandsOver(t *testing.T) {
	s := newStage(t, dev.Options{DiskFaults: true})
	s.must("CREATE TABLE empty (k int)")
	s.beneath(s.p).must("SELECT pg_switch_wal()")
	s.insert(1)
	logged := s.watchLogs(s.p)

	s.ExhaustDisk(s.p.Name)
	s.await("an insert succeeds", func() bool {
		got := once(t.Context(), s.URL(routerIn(s.a.Zone)), "INSERT INTO empty VALUES (1)")
		require.Contains(t, append([]string{succeeded, diskFull}, faultCodes...), got.code())
		return got.err == nil
	})
	require.NotEqual(t, s.p.Name, s.Primary(0).Name)
	s.awaitStatus(health.Degraded, s.p.Name+": its disk is full")

	epoch := s.Primary(0).Epoch
	_, err := s.operator().Switchover(t.Context(), 0, s.p.Zone)
	require.ErrorContains(t, err, "has a full disk")
	time.Sleep(several)
	s.MendDisk(s.p.Name)
	s.requireRecovery()
	require.Equal(t, epoch, s.Primary(0).Epoch)
	require.LessOrEqual(t, logged(copying), 1)
}

// corrupt makes a table cold, of 1000 rows, and overwrites a part of its first page on a node, while P leads.
func (s *stage) corrupt(node dev.Process) {
	// Neither autovacuum nor a new primary's vacuum may read the page before the test does.
	s.must("CREATE TABLE IF NOT EXISTS cold (k int) WITH (autovacuum_enabled = false)")
	s.must("INSERT INTO cold SELECT generate_series(1, 1000) WHERE NOT EXISTS (SELECT FROM cold)")
	for _, sql := range []string{"VACUUM FREEZE ANALYZE cold", "CREATE EXTENSION IF NOT EXISTS pg_buffercache", "CHECKPOINT"} {
		s.await(sql+" succeeds", func() bool { return s.peek(s.Primary(0), sql).err == nil })
	}
	s.insert(1)
	s.requireEqualCopies()
	s.rot(node)
}

// rot overwrites a part of cold's first page, where neither a buffer nor replay can restore it.
func (s *stage) rot(node dev.Process) {
	s.awaitBeneath(node, "CHECKPOINT; SELECT true", "t")
	s.restoreLead()
	s.awaitBeneath(node, "SELECT buffers_skipped FROM pg_buffercache_evict_relation('cold')", "0")
	path := filepath.Join(node.DataDir, "postgres", "data", s.beneath(node).must("SELECT pg_relation_filepath('cold')"))
	s.Unsteady()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(s.t, err)
	_, err = file.WriteAt([]byte("rot"), 6000)
	require.NoError(s.t, err)
	require.NoError(s.t, file.Close())
}

// restoreLead gives the shard back to P, if a busy machine has moved it, and notes P's epoch.
func (s *stage) restoreLead() {
	s.await(s.p.Name+" leads a whole shard", func() bool {
		s.WaitWhole()
		primary := s.Primary(0)
		if primary.Name != s.p.Name {
			_, _ = s.operator().Switchover(s.t.Context(), 0, s.p.Zone) // it may be postponed
			return false
		}
		s.p = primary
		return true
	})
}

// readColdOnP returns what a client gets for P's bad page. Only a new epoch excuses another
// answer than the error, and P may have been mended by then, so the page is spoiled again.
func (s *stage) readColdOnP() (got answer) {
	s.await("P is asked for its bad page", func() bool {
		got = s.near(s.p).do(readCold)
		if got.code() == dataCorrupted || s.Primary(0).Epoch == s.p.Epoch {
			return true
		}
		if got.err == nil {
			require.Equal(s.t, "1000", got.value)
		} else {
			require.Contains(s.t, faultCodes, got.code(), got.err)
		}
		s.t.Log("the lead has moved, so the page is spoiled again")
		s.rot(s.p)
		return false
	})
	return got
}

func (s *stage) requireColdRows() {
	for _, node := range []dev.Process{s.p, s.a, s.b} {
		s.awaitBeneath(node, readCold, "1000")
	}
	s.requireRecovery()
}

func TestCorruptPageIsMendedFromAPeer(t *testing.T) {
	t.Parallel()
	t.Run("a client reads it on the primary", func(t *testing.T) {
		s := newStage(t, dev.Options{})
		s.corrupt(s.p)
		l := s.write(writersIn(3, s.a.Zone)...)
		require.Equal(t, dataCorrupted, s.readColdOnP().code())
		s.awaitStatus(health.Degraded, s.p.Name+": a page of its data is corrupt")
		s.awaitBeneath(s.p, readCold, "1000")
		l.finish()
		s.requireColdRows()
	})
	t.Run("it is read on a replica", func(t *testing.T) {
		s := newStage(t, dev.Options{})
		s.corrupt(s.a)
		require.Equal(t, dataCorrupted, s.peek(s.a, readCold).code())
		s.requireColdRows()
		require.Equal(t, s.p.Epoch, s.Primary(0).Epoch)
	})
	t.Run("only a copy reads it", func(t *testing.T) {
		s := newStage(t, dev.Options{})
		s.corrupt(s.p)
		s.Kill(s.a.Name)
		s.Wipe(s.a.Name)
		s.Start(s.a.Name)
		// If P writes just as it is killed, only P can win beside the empty seat. It must then yield again.
		next := s.PrimaryAfter(0, s.p.Epoch)
		for range 3 {
			if next.Name == s.p.Name {
				next = s.PrimaryAfter(0, next.Epoch)
			}
		}
		require.Equal(t, s.b.Name, next.Name)
		s.requireColdRows()
	})
}

func TestCorruptPageOnTheOnlyCopyStopsNoOtherTable(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.corrupt(s.p)
	s.Kill(s.a.Name, s.b.Name)
	s.Wipe(s.a.Name, s.b.Name)
	s.Start(s.a.Name, s.b.Name)
	s.insert(1)
	s.awaitStatus(health.Degraded, s.p.Name+": a page", s.a.Name+": a page", s.b.Name+": a page")
	s.requireRows()
	require.Equal(t, dataCorrupted, s.near(s.p).do(readCold).code())
}

func TestClientCannotFeignSickness(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.must("CREATE FUNCTION feign(code text) RETURNS void LANGUAGE plpgsql AS $$BEGIN RAISE 'invalid page in block 0' USING ERRCODE = code; END$$")
	for end := time.Now().Add(several); time.Now().Before(end); time.Sleep(10 * tick) {
		for _, code := range []string{diskFull, dataCorrupted} {
			require.Equal(t, code, once(t.Context(), s.URL(0), "SELECT feign('"+code+"')").code())
		}
	}
	s.awaitStatus(health.Whole)
	require.Equal(t, s.p.Epoch, s.Primary(0).Epoch)
}
