package damage

import (
	"bytes"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

func TestReplicaWithADamagedFileCopiesAfresh(t *testing.T) {
	s := newShard(t, dev.Options{})
	for _, name := range []string{"global/pg_control", s.beneath(s.p, "SELECT pg_relation_filepath('pg_authid')")} {
		s.checkpoint()
		s.Kill(s.a.Name)
		s.overwrite(dataPath(s.a, name), 100, []byte("rot"))
		s.Start(s.a.Name)
		s.requireMended()
	}
}

func TestZeroedSectorIsMendedFromAPeer(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.overwrite(s.evict(s.p, "cold"), 0, make([]byte, 512))
	s.failOnP(readCold, "XX001")
	s.requireMended()
}

func TestUnreadablePageIsMendedFromAPeer(t *testing.T) {
	t.Parallel()
	const readLarge = "SELECT length(v || '') FROM large"
	// spoil gets the file on P that holds one large value.
	play := func(t *testing.T, spoil func(s *shard, path string)) {
		s := newShard(t, dev.Options{})
		s.must("CREATE TABLE IF NOT EXISTS large (v text STORAGE EXTERNAL)")
		s.must("INSERT INTO large VALUES (repeat('x', 4800))")
		s.beneath(s.p, "VACUUM FREEZE large")
		s.checkpoint()
		spoil(s, s.evict(s.p, s.beneath(s.p, "SELECT reltoastrelid::regclass FROM pg_class WHERE relname = 'large'")))
		for _, node := range s.seats() {
			s.awaitBeneath(node, readLarge, "4800")
		}
		s.requireMended()
	}
	t.Run("a client reads it", func(t *testing.T) {
		play(t, func(s *shard, path string) {
			// No process has memory at address zero, so a read of this gives EIO, as a bad sector does.
			require.NoError(t, os.Remove(path))
			require.NoError(t, os.Symlink("/proc/self/mem", path))
			s.beneath(s.p, "SELECT count(pg_terminate_backend(pid, 60000)) FROM pg_stat_activity WHERE usename <> current_user") // they have it open
			s.failOnP(readLarge, "58030")
		})
	})
	t.Run("only a copy reads it", func(t *testing.T) {
		play(t, func(s *shard, path string) {
			require.NoError(t, os.Chmod(path, 0))
			s.lead(s.p)
			s.Kill(s.a.Name)
			s.Wipe(s.a.Name)
			s.Start(s.a.Name)
		})
	})
}

// P returns with diverged WAL while B is away, so it must copy A, which has a bad page.
func TestSeatKeepsItsGoodPageWhenItCopiesABadOne(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.overwrite(s.evict(s.a, "cold"), 0, bytes.Repeat([]byte("noise"), 1000))
	s.CutLink(s.p.Name, s.b.Name)
	s.must("INSERT INTO notes VALUES ('so that A wins')")
	s.Pause(s.b.Name)
	s.CutLink(s.p.Name, s.a.Name)
	s.beneath(s.p, "SELECT pg_logical_emit_message(false, 'test', 'only on P', true)")
	s.Kill(s.p.Name)
	s.Resume(s.b.Name)
	require.Equal(t, s.a.Name, s.PrimaryAfter(0, s.p.Epoch).Name)
	s.Kill(s.b.Name)
	s.Wipe(s.b.Name)
	s.Heal(s.p.Name, s.a.Name, s.b.Name)

	s.Start(s.p.Name)
	require.Equal(t, coldRows, s.must(readCold))
	require.NotEmpty(t, s.aside(s.p, "*-data"), "the shard is not whole yet")
	s.Start(s.b.Name)
	s.requireMended()
}

// The DELETE's page is on P's disk, and no log that P can read has it any more.
func TestFormerPrimaryWithDamagedWALBringsBackNoDelete(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.beneath(s.p, "SELECT pg_switch_wal()")
	spoil := s.writeRecord()
	s.awaitReplay()
	s.Pause(s.a.Name, s.b.Name)
	s.CutLink(s.p.Name, s.a.Name)
	s.CutLink(s.p.Name, s.b.Name)
	s.leaveOpen(s.p, "DELETE FROM cold WHERE k <= 100")
	s.evict(s.p, "cold")
	s.Kill(s.p.Name)
	s.LoseMark(s.p.Name)
	spoil(s.p)
	s.Resume(s.a.Name, s.b.Name)
	for range 20 { // one of these takes the DELETE's id
		s.must("INSERT INTO notes VALUES ('next')")
	}

	s.Heal(s.p.Name, s.a.Name, s.b.Name)
	s.Start(s.p.Name)
	s.WaitWhole()
	require.Equal(t, coldRows, s.beneath(s.p, readCold))
	s.requireMended()
}

func TestReadThatTakesNoSignalDoesNotStopReplay(t *testing.T) {
	s := newShard(t, dev.Options{})
	// It has built its arrays once it names itself, and comparing them takes many minutes.
	const deaf = `SELECT (SELECT array_agg(g) && (array_agg(-g) || -length(set_config('application_name', 'deaf' || max(g), false)))
		FROM generate_series(1, 600000) g) FROM cold LIMIT 1`
	var reading sync.WaitGroup
	for _, node := range []dev.Process{s.a, s.b} {
		var running atomic.Bool
		s.await(node.Name+" compares the arrays", func() bool {
			if !running.Swap(true) { // until then, replay can cancel it
				reading.Go(func() {
					_, err := s.peek(node, deaf)
					assert.Error(t, err)
					running.Store(false)
				})
			}
			named, _ := s.peek(node, "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'deaf%'")
			return named == "1"
		})
	}
	s.must("ALTER TABLE cold ADD COLUMN IF NOT EXISTS more int")
	s.awaitReplay()
	reading.Wait()
	s.requireMended()
}
