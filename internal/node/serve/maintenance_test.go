package serve_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/wire"
)

func TestAnIndexsFunctionChangesNothingUnderMaintenance(t *testing.T) {
	n := startNode(t, 1)
	n.ddl(`CREATE FUNCTION act() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			IF current_setting('my.go', true) = 'on' THEN ALTER ROLE CURRENT_USER SET work_mem = 2048; END IF; END $$`,
		"CREATE FUNCTION same(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM public.act(); RETURN $1; END'",
		"CREATE INDEX sly ON t (same(k))")
	for _, sql := range []string{
		"ANALYZE t", "VACUUM (ANALYZE) t", "VACUUM FULL t", "CLUSTER t USING sly", "REINDEX TABLE t",
		"ANALYZE t -- concurrently", "/* create */ CLUSTER t USING sly", "REINDEX (CONCURRENTLY false) TABLE t", "REINDEX TABLE CONCURRENTLY t",
	} {
		n.begin(settings("my.go", "on")).send(wire.Commit, flagged(wire.Maintenance, query(sql))).expectError("25006")
		n.must(flagged(wire.Maintenance, query(sql)))
		n.must(increment(1)) // the backend can write again
	}
	require.Equal(t, "0", n.value("SELECT count(*) FROM pg_db_role_setting WHERE setrole = '"+owner+"'::regrole"))
}

func TestAnIndexsFunctionChangesNothingUnderAConcurrentBuild(t *testing.T) {
	n := startNode(t, 1)
	n.ddl("CREATE FUNCTION act() RETURNS void LANGUAGE plpgsql AS 'BEGIN ALTER ROLE CURRENT_USER PASSWORD NULL; END'",
		"CREATE FUNCTION same(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM public.act(); RETURN $1; END'")
	n.begin().send(wire.Commit, flagged(wire.Maintenance, query("CREATE INDEX CONCURRENTLY ON t (same(k))"))).result()
	var changed error
	if n.value("SELECT rolpassword IS NULL FROM pg_authid WHERE rolname = '"+owner+"'") == "t" {
		changed = errors.New("the owner's password was changed on this shard alone")
	}
	knownbug.Expect(t, "bug-unchecked-index-function", changed)
}
