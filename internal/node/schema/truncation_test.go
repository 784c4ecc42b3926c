package schema_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/pgtest"
)

func TestCodeTruncatesNoSharedTableWhateverDDLCameBefore(t *testing.T) {
	t.Parallel()
	b := withTables(t, 0)
	b.commit(ddl("CREATE TABLE bands (id int)"), ddl("SELECT zoneproof.reference_table('bands')"),
		ddl("CREATE TABLE parted (k int) PARTITION BY HASH (k)"), shardTable("parted", "k"),
		ddl("CREATE TABLE part PARTITION OF parted FOR VALUES WITH (MODULUS 1, REMAINDER 0)"),
		ddl("CREATE FUNCTION wipe() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN TRUNCATE seats; RETURN NULL; END'"),
		ddl("CREATE TABLE wired ()"), ddl("CREATE TRIGGER wipe BEFORE TRUNCATE ON wired EXECUTE FUNCTION wipe()"))
	refusesAll := func() {
		for _, table := range []string{"seats", "bands", "parted"} {
			// After the last, PostgreSQL empties the table in place and changes no catalog.
			for _, before := range []string{"CREATE TABLE other_%s ()", "ALTER TABLE %s DISABLE TRIGGER USER", "GRANT SELECT ON %s TO PUBLIC", "TRUNCATE %s"} {
				before = fmt.Sprintf(before, table)
				t.Log(before)
				requireRefusal(t, "one shard alone", b.try(ddl(before), inFunction("TRUNCATE "+table)))
			}
		}
	}
	refusesAll()
	requireRefusal(t, "one shard alone", b.try(ddl("TRUNCATE wired")))
	requireRefusal(t, "one shard alone", b.try("DO $$ BEGIN TRUNCATE seats; EXCEPTION WHEN OTHERS THEN END $$"))

	for _, table := range []string{"seats", "bands", "part"} { // as an earlier release left them
		pgtest.Query(t, b.node, "DROP TRIGGER IF EXISTS zoneproof_copy ON public."+table)
	}
	refusesAll()
	b.commit(ddl("GRANT SELECT ON bands TO PUBLIC"), "LOCK bands, seats", ddl("TRUNCATE seats, parted"), inFunction("TRUNCATE venues"))
}

func TestAnIDThatHasComeRoundAgainIsNotTheTransactionsOwn(t *testing.T) {
	t.Parallel()
	b := startShard(t, 0, 1).backend(t, owner)
	b.must("BEGIN; SELECT pg_current_xact_id()")
	isOwn := func(ahead int) string {
		return b.value(fmt.Sprintf("SELECT zoneproof.is_own((pg_current_xact_id()::text::bigint + %d)::text::xid)", ahead))
	}
	pgtest.Query(t, b.node, "SELECT pg_current_xact_id()")
	require.Equal(t, []string{"t", "f", "f", "f"}, []string{isOwn(0), isOwn(-1), isOwn(1), isOwn(1 << 30)})
}
