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

// corrupt makes a table cold, of 1000 rows, and overwrites a part of its first page on some nodes.
func (s *stage) corrupt(nodes ...dev.Process) {
	s.must("CREATE TABLE cold (k int)")
	s.must("INSERT INTO cold SELECT generate_series(1, 1000)")
	s.beneath(s.p).must("VACUUM FREEZE ANALYZE cold")
	s.beneath(s.p).must("CREATE EXTENSION pg_buffercache")
	s.beneath(s.p).must("CHECKPOINT")
	s.insert(1)
	s.requireEqualCopies()
	for _, node := range nodes {
		session := s.beneath(node)
		session.must("CHECKPOINT")
		session.must("SELECT pg_buffercache_evict_relation('cold')")
		path := filepath.Join(node.DataDir, "postgres", "data", s.peek(node, "SELECT pg_relation_filepath('cold')").value)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(s.t, err)
		_, err = file.WriteAt([]byte("rot"), 6000)
		require.NoError(s.t, err)
		require.NoError(s.t, file.Close())
	}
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
		require.Equal(t, dataCorrupted, s.near(s.p).do(readCold).code())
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
