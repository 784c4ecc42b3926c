package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestAnIndexsFunctionChangesNothingUnderMaintenance(t *testing.T) {
	n := startNode(t, 1)
	n.ddl(`CREATE FUNCTION act() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			IF current_setting('my.go', true) = 'on' THEN ALTER ROLE CURRENT_USER SET work_mem = 2048; END IF; END $$`,
		"CREATE FUNCTION same(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM public.act(); RETURN $1; END'",
		"CREATE INDEX sly ON t (same(k))")
	for _, sql := range []string{"ANALYZE t", "VACUUM (ANALYZE) t", "VACUUM FULL t", "CLUSTER t USING sly", "REINDEX TABLE t"} {
		n.begin(settings("my.go", "on")).send(wire.Commit, flagged(wire.Maintenance, query(sql))).expectError("25006")
		n.must(flagged(wire.Maintenance, query(sql)))
		n.must(increment(1)) // the backend can write again
	}
	require.Equal(t, "0", n.value("SELECT count(*) FROM pg_db_role_setting WHERE setrole = '"+owner+"'::regrole"))
}
