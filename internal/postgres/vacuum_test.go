package postgres_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each table has about 2,000 pages, with its TOAST.
func TestNewPrimaryVacuumsWhatIsDueAndNoMore(t *testing.T) {
	t.Parallel()
	p, replicas := newShard(t, 1, map[string]string{"autovacuum_naptime": "1s", "autovacuum_freeze_max_age": "100000"})
	p.value("ALTER SYSTEM SET autovacuum = off")
	p.value("SELECT pg_reload_conf()")
	for _, table := range []string{"few_dead", "many_dead", "grown", "toasted"} {
		p.value("CREATE TABLE public." + table + " (k int PRIMARY KEY, pad text)")
	}
	p.value(`ALTER TABLE public.toasted ALTER pad SET STORAGE EXTERNAL;
		INSERT INTO public.toasted SELECT k, repeat('x', 8000) FROM generate_series(1, 2000) k;
		INSERT INTO public.few_dead SELECT k, repeat('x', 120) FROM generate_series(1, 100000) k;
		INSERT INTO public.many_dead TABLE public.few_dead;
		INSERT INTO public.grown TABLE public.few_dead`)
	p.value("VACUUM ANALYZE")
	p.value(`DELETE FROM public.few_dead WHERE k % 50 = 0;
		DELETE FROM public.many_dead WHERE k % 3 = 0;
		DELETE FROM public.toasted WHERE k % 3 = 0;
		INSERT INTO public.grown SELECT -k, pad FROM public.few_dead WHERE k < 25000`)
	next := replicas[0]
	next.await(p)
	p.server.Kill()
	next.settle()
	next.promote(3)

	require.NoError(t, next.server.CatchUpVacuum(t.Context()))
	vacuumed := func(table, part string) bool {
		return next.value(fmt.Sprintf("SELECT pg_stat_get_vacuum_count(%s) + pg_stat_get_autovacuum_count(%[1]s) > 0 FROM pg_class WHERE relname = '%s'", part, table)) == "t"
	}
	require.True(t, vacuumed("grown", "oid"))
	require.True(t, vacuumed("toasted", "reltoastrelid"))
	next.eventually(func() bool { return vacuumed("many_dead", "oid") })
	require.False(t, vacuumed("few_dead", "oid"))
	require.Equal(t, "2000", next.value("SELECT pg_stat_get_dead_tuples('public.few_dead'::regclass)"), "they count towards the next vacuum")
	require.Equal(t, "t", next.value("SELECT reltuples > 120000 AND pg_stat_get_analyze_count(oid) = 1 FROM pg_class WHERE relname = 'grown'"))

	// A wraparound goes by pg_class, and needs no counts.
	next.value(`DO $$ BEGIN SET synchronous_commit = off; FOR i IN 0..100000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$`)
	next.eventually(func() bool {
		return next.value("SELECT age(relfrozenxid) < 100000 FROM pg_class WHERE relname = 'few_dead'") == "t"
	})
}
