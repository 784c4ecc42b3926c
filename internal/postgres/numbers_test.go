package postgres_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/wal"
)

// freshEpoch returns a primary whose next file takes a new block of numbers, and a replica that has left it at end.
func freshEpoch(t *testing.T) (p, next *seat, end wal.Position) {
	p, _ = newShard(t, 0, quiet)
	p.insert(2000)
	p.value(`CREATE EXTENSION pg_buffercache SCHEMA public;
		CREATE FUNCTION public.held(k int) RETURNS point IMMUTABLE LANGUAGE plpgsql AS
		'BEGIN IF k = 2000 THEN PERFORM pg_advisory_xact_lock_shared(1); END IF; RETURN point(k, k); END'`)
	p.value("VACUUM FREEZE")
	require.NoError(t, p.server.Checkpoint(p.ctx))
	p.server.Kill()
	p.leadAndName(3)
	next = newSeat(t, quiet)
	next.copyFrom(p)
	p.value("SELECT pg_switch_wal()")
	p.value("SELECT pg_logical_emit_message(false, 'test', '', true)")
	next.catchUp(p)
	next.settle()
	return p, next, next.onDisk()
}

// holdBuild starts an index's build, and writes out the pages that it has when it comes to its last row.
func (s *seat) holdBuild() (path string) {
	first := s.value("SELECT max(oid) FROM pg_class")
	pgtest.Query(s.t, s.session(postgres.Superuser), "SELECT pg_advisory_lock(1)")
	s.session(postgres.Superuser).Exec(s.ctx, "CREATE INDEX ON public.t USING spgist (public.held(k))")
	s.eventually(func() bool { return s.value("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1" })
	return s.value("SELECT 'base/' || reldatabase || '/' || relfilenode FROM public.pg_buffercache, public.pg_buffercache_evict(bufferid) WHERE relfilenode > " + first)
}

func TestFileWithNoPageAheadIsNotInTheNextTable(t *testing.T) {
	t.Parallel()
	for name, work := range map[string]func(p *seat) (path string){
		"an index whose pages are yet to be logged": (*seat).holdBuild,
		"an unlogged table": func(p *seat) string {
			return pgtest.Value(p.t, p.session(postgres.Superuser), "BEGIN; CREATE UNLOGGED TABLE public.n (k int); SELECT pg_relation_filepath('public.n')")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, next, end := freshEpoch(t)
			stray := work(p)
			p.server.Kill()
			p.loseWALAfter(end)

			require.Equal(t, verify.Survey{Position: end}, p.survey(end))
			next.promote(4)
			next.value("CREATE TABLE public.u AS SELECT -1 AS k")
			require.Equal(t, stray, next.value("SELECT pg_relation_filepath('public.u')"))
			p.start()
			p.catchUp(next)
			p.promote(5)
			require.Equal(t, "8192", p.value("SELECT pg_relation_size('public.u')"))
			require.Equal(t, "-1", p.value("SELECT sum(k) FROM public.u"))
		})
	}
}

// The checkpoint in pg_control counts a block of numbers that a shutdown has since given back.
func TestNumberThatAShutdownGaveBackIsNotReserved(t *testing.T) {
	t.Parallel()
	first, replicas := newShard(t, 1, quiet)
	p := replicas[0]
	first.value("CREATE TABLE public.a (k int)")
	require.NoError(t, first.server.Checkpoint(first.ctx))
	p.await(first)
	require.NoError(t, p.server.Checkpoint(p.ctx))
	require.NoError(t, first.server.Stop(first.ctx))
	p.eventually(func() bool { return p.position() == first.onDisk() })
	p.promote(3)
	require.NoError(t, p.server.Checkpoint(p.ctx)) // or the promotion's own could end in the WAL that is lost
	var stray string
	end := p.crashAfter(func() {
		stray = pgtest.Value(t, p.session(postgres.Superuser), "BEGIN; CREATE TABLE public.n (k int); SELECT pg_relation_filepath('public.n')")
	})
	require.Equal(t, verify.Survey{Position: end}, p.survey(end))
	require.NoFileExists(t, p.dataPath(stray))
}

// The former primary's log has the file's creation, but the shard's doesn't.
func TestRewindLeavesNoUnloggedPageInTheNextTable(t *testing.T) {
	t.Parallel()
	p, next, _ := freshEpoch(t)
	stray := p.holdBuild()
	p.value("SELECT pg_logical_emit_message(false, 'test', '', true)")
	p.server.Kill()
	require.Equal(t, verify.Survey{Position: p.onDisk()}, p.survey(p.onDisk()))
	require.FileExists(t, p.dataPath(stray), "a file whose number the log has reserved stays")

	next.promote(4)
	next.value("CREATE TABLE public.u (k int)")
	require.Equal(t, stray, next.value("SELECT pg_relation_filepath('public.u')"))
	require.NoError(t, os.Truncate(next.evict("public.u"), 4*8192)) // a table can have pages that were added and never used
	next.value("INSERT INTO public.u VALUES (-1)")
	require.NoError(t, p.Rewind(p.ctx, next.Dial))
	require.Equal(t, next.read(next.dataPath(stray)), p.read(p.dataPath(stray)))
	p.start()
	p.catchUp(next)
	require.Equal(t, "-1", p.value("SELECT sum(k) FROM public.u"))
}
