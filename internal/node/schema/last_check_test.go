package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/postgres/pgtest"
)

const changeRole = "ALTER ROLE CURRENT_USER SET work_mem = 2048"

// later is a statement whose deferred trigger runs sql.
func later(sql string) string { return "INSERT INTO later VALUES (" + pgsql.Literal(sql) + ")" }

func TestNoDeferredCodeEscapesTheChecks(t *testing.T) {
	t.Parallel()
	b := startShard(t, 0, 2).backend(t, owner)
	b.commit(ddl("CREATE TABLE later (sql text)"), ddl("CREATE TABLE parents (id int PRIMARY KEY)"),
		ddl("CREATE TABLE children (parent int REFERENCES parents INITIALLY DEFERRED)"),
		ddl("CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'"),
		ddl("CREATE FUNCTION run_later() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.sql; RETURN NULL; END'"),
		ddl("CREATE CONSTRAINT TRIGGER run AFTER INSERT ON later INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run_later()"))
	held := "DECLARE c CURSOR WITH HOLD FOR SELECT run(" + pgsql.Literal(changeRole) + ")"
	readOnly := "; SAVEPOINT s; SET TRANSACTION READ ONLY"
	for sql, state := range map[string]string{
		later(changeRole):               unsupported,
		later(later(later(changeRole))): unsupported,
		later("SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS run DEFERRED; " + later(later(changeRole))): unsupported,
		"SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS run DEFERRED; " + later(changeRole):               unsupported,
		later(changeRole) + readOnly: "25006",
		later(held):                  "",
		later(held) + readOnly:       "",
		// The check puts off nothing less than PostgreSQL does.
		later(later("INSERT INTO children VALUES (1); INSERT INTO parents VALUES (1)")): "",
	} {
		require.Equal(t, state, pgsql.State(b.run("BEGIN", sql, b.seal(), "COMMIT")), sql)
		b.must("ROLLBACK")
		require.Equal(t, "0", pgtest.Value(t, b.node, "SELECT count(*) FROM zoneproof.role_violations"), sql)
	}
	requireState(t, unsupported, b.run("BEGIN", later(changeRole), b.seal(), "PREPARE TRANSACTION 'p'"))
	require.Equal(t, "1", b.value("SELECT count(*) FROM children"))
	require.Equal(t, "0", pgtest.Value(t, b.node, "SELECT count(*) FROM zoneproof.last_checks"))
}

// Autovacuum commits what an index's function does, as these statements do with no seal.
func TestWhatWasCommittedUncheckedBlocksNoDDL(t *testing.T) {
	t.Parallel()
	b := startShard(t, 0, 2).backend(t, owner)
	b.commit(ddl("CREATE ROLE tenant LOGIN"))
	tenant := b.backend(t, "tenant")
	for _, stray := range []string{changeRole, "SET password_encryption = md5; ALTER ROLE tenant PASSWORD 'x'", "SELECT lo_create(0)"} {
		tenant.must(stray)
		b.commit(ddl("COMMENT ON ROLE tenant IS 'sly'"))
		require.Equal(t, "0", pgtest.Value(t, b.node, "SELECT count(*) FROM zoneproof.role_violations"), stray)
	}
	requireRefusal(t, "on one shard alone", b.try("ALTER ROLE tenant NOLOGIN", ddl("COMMENT ON ROLE tenant IS 'own change'")))
}
