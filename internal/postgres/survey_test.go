package postgres_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/wal"
)

var quiet = map[string]string{"autovacuum": "off"}

func (s *seat) survey(known wal.Position) verify.Survey {
	s.t.Helper()
	survey, err := s.inspect(known)
	require.NoError(s.t, err)
	return survey
}

// evict writes out a relation's pages and drops them from the buffers. It returns the path of its file.
func (s *seat) evict(relation string) string {
	s.t.Helper()
	s.value("CREATE EXTENSION IF NOT EXISTS pg_buffercache SCHEMA public")
	return s.dataPath(s.value(fmt.Sprintf("SELECT pg_relation_filepath('%s') FROM public.pg_buffercache_evict_relation('%[1]s')", relation)))
}

// loseWALAfter zeroes the rest of a segment.
func (s *seat) loseWALAfter(end wal.Position) {
	s.overwriteWAL(end, make([]byte, wal.SegmentBytes-end.LSN%wal.SegmentBytes))
}

// The primary writes out a page with a DELETE that never commits, and then crashes.
func TestPagesAheadOfAPrimarysLogNeverFollowInPlace(t *testing.T) {
	t.Parallel()
	const nothing, badByte, hole, lostEnd = "nothing", "a bad byte", "a bad byte before more pages", "a lost end"
	for _, c := range []struct {
		damage, known     string
		unusable, doubted bool
	}{
		{damage: nothing, known: "all"},
		{damage: nothing, known: "none"},
		{damage: badByte, known: "all", unusable: true},
		{damage: badByte, known: "what is left", doubted: true},
		{damage: hole, known: "what is left", unusable: true},
		{damage: badByte, known: "none", doubted: true},
		{damage: hole, known: "none", doubted: true},
		{damage: lostEnd, known: "all", unusable: true},
		{damage: lostEnd, known: "none", doubted: true},
	} {
		t.Run(c.damage+", marked "+c.known, func(t *testing.T) {
			t.Parallel()
			p, _ := newShard(t, 0, quiet)
			p.insert(20)
			p.evict("public.t")
			require.NoError(t, p.server.Checkpoint(p.ctx))
			p.value("SELECT pg_switch_wal()")
			p.insert(1)
			before := p.position()
			pgtest.Query(t, p.session(postgres.Superuser), "BEGIN; DELETE FROM public.t")
			p.evict("public.t")
			if c.damage == hole {
				p.value("SELECT pg_logical_emit_message(false, 'test', repeat('x', 30000), true)")
			}
			p.server.Kill()
			end := p.onDisk()
			switch c.damage {
			case badByte, hole:
				p.overwriteWAL(wal.Position{Epoch: before.Epoch, LSN: before.LSN + 8}, []byte("rot"))
				if c.damage == badByte { // that page is the last
					p.loseWALAfter(wal.Position{Epoch: before.Epoch, LSN: (before.LSN/8192 + 1) * 8192})
				}
			case lostEnd:
				p.loseWALAfter(before)
			}

			left, known := p.onDisk(), map[string]wal.Position{"all": end, "what is left": before}[c.known]
			survey, err := p.inspect(known)
			if c.unusable {
				require.ErrorIs(t, err, verify.ErrUnusable)
				require.FileExists(t, p.lastAside("global/pg_control"))
				require.Zero(t, p.survey(known))
				return
			}
			require.NoError(t, err)
			require.Equal(t, verify.Survey{Position: left, Doubted: c.doubted}, survey)
			p.start()
			p.server.Kill()
			require.Equal(t, survey, p.survey(left), "a start settles no doubt")
		})
	}
}

// The crash loses the WAL of an index's build, from the record that took its file's number.
func TestFileThatNoWALCoversIsNotInTheNextTable(t *testing.T) {
	t.Parallel()
	p, replicas := newShard(t, 1, quiet)
	next := replicas[0]
	p.value("CREATE INDEX i ON public.t (k)")
	p.insert(1000)
	require.NoError(t, p.server.Checkpoint(p.ctx))
	next.await(p)
	p.server.Kill()
	p.start()
	p.promote(3) // its first file takes a new block of numbers
	p.value("SELECT pg_switch_wal()")
	p.insert(1)
	require.NoError(t, p.server.Checkpoint(p.ctx))
	next.catchUp(p)
	next.settle()
	end := next.onDisk()
	ddl := p.session(postgres.Superuser)
	pgtest.Query(t, ddl, "BEGIN; CLUSTER public.t USING i")
	stray := pgtest.Value(t, ddl, "SELECT pg_relation_filepath('public.t')")
	p.server.Kill()
	p.loseWALAfter(end)

	require.Equal(t, verify.Survey{Position: end}, p.survey(end))
	next.promote(4)
	next.value("CREATE TABLE public.u AS SELECT -1 AS k")
	require.Equal(t, stray, next.value("SELECT pg_relation_filepath('public.u')"))
	p.start()
	p.catchUp(next)
	require.Equal(t, "8192 1", p.value("SELECT pg_relation_size('public.u') || ' ' || count(*) FROM public.u"))
	p.requireRows(1001)
}

// After a failed sync, Linux writes those pages only if they are written to again.
func TestWALThatNobodyHasSeenSyncedIsWrittenAgain(t *testing.T) {
	t.Parallel()
	p, replicas := newShard(t, 1, quiet)
	replica := replicas[0]
	p.insert(1)
	replica.await(p)
	known := replica.position()
	p.insert(10)
	replica.await(p)
	replica.settle()
	end := replica.onDisk()
	path := replica.segmentPath(wal.Position{Epoch: end.Epoch, LSN: end.LSN - 1})
	content := replica.read(path)

	for known, wantWritten := range map[wal.Position]bool{known: true, {}: true, end: false} {
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		require.Equal(t, end, replica.survey(known).Position)
		file, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, wantWritten, file.ModTime().Unix() != 1, known)
		require.True(t, bytes.Equal(content, replica.read(path)))
	}
}

func TestDataWhosePositionCannotBeReadGivesWayToACopy(t *testing.T) {
	t.Parallel()
	p, replicas := newShard(t, 1, nil)
	replica := replicas[0]
	p.insert(10)
	for _, name := range []string{"global/pg_control", "pg_wal/" + wal.HistoryName(2)} {
		replica.server.Kill()
		replica.overwrite(replica.dataPath(name), 0, []byte("rot"))
		_, err := replica.inspect(wal.Position{})
		require.ErrorIs(t, err, verify.ErrUnusable)
		require.True(t, replica.Data.Exists())

		replica.copyFrom(p)
		replica.requireRows(10)
		require.Equal(t, "rot", string(replica.read(replica.lastAside(name))[:3]))
	}
}

// A sync fails after the first of Adopt's renames, and the node runs on.
func TestSwapThatAnErrorCutShortIsFinished(t *testing.T) {
	t.Parallel()
	former, primary := diverge(t)
	for name, goOn := range map[string]func(){
		"by a survey":  func() { require.EqualValues(t, 4, former.survey(wal.Position{}).Position.Epoch) },
		"by next copy": func() { require.Error(t, former.copy(former.ctx, breaking(primary, func() {}))) },
	} {
		require.NoError(t, former.Quarantine.Delete(former.Quarantine.List()))
		require.NoError(t, former.copy(former.ctx, primary.Dial))
		require.NoError(t, os.Rename(former.dataPath(""), filepath.Join(former.config.Dir, "replaced")))
		goOn()
		require.FileExists(t, former.lastAside("global/pg_control"), name)
		former.start()
		former.requireRows(30)
		former.server.Kill()
	}
}

func TestFirstAndLastDataAreKeptAside(t *testing.T) {
	t.Parallel()
	former, primary := diverge(t)
	require.NoError(t, former.Quarantine.Delete(former.Quarantine.List()))
	for round := range 3 {
		require.NoError(t, os.WriteFile(former.dataPath("round"), fmt.Append(nil, round), 0o600))
		require.NoError(t, former.copy(former.ctx, primary.Dial))
		require.NoError(t, former.Adopt())
	}
	former.close()
	former.open()
	var kept []string
	for _, name := range former.Quarantine.List() {
		kept = append(kept, string(former.read(filepath.Join(former.config.Dir, name, "round"))))
	}
	require.Equal(t, []string{"0", "2"}, kept)
}

// inspect is a survey with its inspection.
func (s *seat) inspect(known wal.Position) (verify.Survey, error) {
	survey, err := s.Survey(known)
	if err == nil {
		err = survey.Inspect(s.ctx)
	}
	return survey, err
}
