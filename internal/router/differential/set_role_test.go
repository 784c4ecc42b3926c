package differential

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func loggedInAs(t *testing.T, address, role string) string {
	parsed, err := url.Parse(address)
	require.NoError(t, err)
	parsed.User = url.UserPassword(role, "secret")
	query := parsed.Query()
	query.Del("user")
	parsed.RawQuery = query.Encode()
	return parsed.String()
}

// The role that logs in inherits nothing, as a pool's that serves many tenants should.
func TestSetRole(t *testing.T) {
	t.Parallel()
	s := startServers(t, 2)
	owner := s.twins(t, "public")
	keys := keysApart(owner.cluster)
	owner.create(`CREATE ROLE pool LOGIN NOINHERIT PASSWORD 'secret'; CREATE ROLE clerk; CREATE ROLE auditor; CREATE ROLE builder; CREATE ROLE stranger;
		GRANT clerk, auditor, builder TO pool; GRANT CREATE ON SCHEMA public TO builder;
		CREATE TABLE sales (k int, id serial, total int); GRANT SELECT, INSERT, UPDATE ON sales TO clerk; GRANT SELECT ON sales TO auditor;
		GRANT USAGE ON sales_id_seq TO clerk; INSERT INTO sales (k, total) SELECT g % 8, g FROM generate_series(1, 40) g;
		ALTER TABLE sales ENABLE ROW LEVEL SECURITY; CREATE POLICY small ON sales TO clerk USING (total < 20); CREATE POLICY whole ON sales TO auditor USING (true);
		CREATE SCHEMA clerk; GRANT USAGE ON SCHEMA clerk TO clerk; CREATE TABLE clerk.notes (k int, n int); CREATE TABLE notes (k int, n int);
		GRANT SELECT ON clerk.notes, notes TO clerk, auditor; INSERT INTO clerk.notes VALUES (1, 1); INSERT INTO notes SELECT g, g FROM generate_series(1, 9) g`,
		"sales", "notes", "clerk.notes")
	pool := func(options string) twins {
		return twins{connect(t, loggedInAs(t, s.URL(0), "pool")+options), connect(t, loggedInAs(t, s.stockURL, "pool")+options)}
	}
	w, other := pool(""), pool("")
	reads := lines(keys.Replace(`
		SELECT current_user, session_user, current_setting('role')
		SELECT count(*), sum(total) FROM sales WHERE k = KB
		SELECT count(*), sum(total) FROM sales WHERE k = KB
		SELECT total, current_user FROM sales ORDER BY total DESC LIMIT 3
		SELECT sum(n) FROM notes
		EXECUTE counted`))
	w.must("PREPARE counted AS SELECT current_user")
	other.must("PREPARE counted AS SELECT current_user")
	for _, from := range []string{"primary", "replica"} {
		w.cluster.must("SET zoneproof.read_from = '" + from + "'")
		for _, change := range lines(`
			SET ROLE clerk
			SET ROLE auditor
			SET ROLE stranger
			SET ROLE nobody
			SET ROLE zoneproof_node
			RESET ALL
			BEGIN; SET ROLE clerk; ROLLBACK
			RESET ROLE
			SELECT set_config('role', 'clerk', false)
			SET ROLE NONE
			SET ROLE clerk; RESET SESSION AUTHORIZATION
			SET ROLE clerk; BEGIN; SET LOCAL SESSION AUTHORIZATION DEFAULT
			COMMIT
			SET SESSION AUTHORIZATION DEFAULT
			BEGIN; SET LOCAL ROLE clerk
			SAVEPOINT a; SET LOCAL ROLE auditor
			ROLLBACK TO a
			COMMIT
			BEGIN; SELECT set_config('role', 'auditor', true), set_config('app.tenant', '7', true)
			SET ROLE clerk; COMMIT`) {
			if strings.HasSuffix(change, "zoneproof_node") {
				assert.Equal(t, "42501", w.cluster.do(request{sql: change}).Code)
				continue
			}
			w.each(change)
			w.each(reads...)
			other.each(reads...)
		}
		w.must("RESET ROLE")
	}
	w.cluster.must("RESET zoneproof.read_from")
	w.each(lines(keys.Replace(`
		SET ROLE clerk
		INSERT INTO sales (k, total) VALUES (KA, 1), (KB, 2)
		INSERT INTO sales (k, total) VALUES (KB, 30)
		UPDATE sales SET total = total - 1
		DELETE FROM sales WHERE k = KB
		DO $$ BEGIN EXECUTE 'SELECT ' || 1; END $$
		SET ROLE auditor
		INSERT INTO sales (k, total) VALUES (KA, 1), (KB, 2)
		SELECT nextval('sales_id_seq')
		SELECT k, total FROM sales
		SET ROLE builder
		CREATE TABLE built (k int, id bigint GENERATED ALWAYS AS IDENTITY, name text)
		INSERT INTO built (k, name) VALUES (KA, 'a'), (KB, 'b')`))...)
	w.cluster.must("SELECT zoneproof.shard_table('built', 'k')")
	w.each(lines(keys.Replace(`
		ALTER TABLE built ADD UNIQUE (name)
		CREATE INDEX CONCURRENTLY ON built (id)
		INSERT INTO built (k, name) VALUES (KA, 'c'), (KB, 'd')
		INSERT INTO built (k, name) VALUES (KA, 'd')
		SELECT count(DISTINCT id) FROM built
		SELECT tableowner FROM pg_tables WHERE tablename = 'built'
		DISCARD ALL
		SELECT current_user
		DROP TABLE built`))...)
	w.cluster.refused("DO 'BEGIN SET ROLE clerk; END'", "SELECT set_config('role', 'clerk', true) FROM pg_database", "SET SESSION AUTHORIZATION clerk",
		"SELECT set_config('session_authorization', NULL, false) FROM pg_database", "DO $$ BEGIN PERFORM set_config('session_authorization', NULL, false); END $$")
	w.each("SET ROLE clerk", "SELECT set_config('session_authorization', NULL, false)", reads[0])
	pool("&options=-c%20role%3Dclerk").each(reads[0], reads[1], "SET ROLE auditor", "RESET ROLE", reads[0], "SET ROLE NONE", "DISCARD ALL", reads[0],
		"SET ROLE auditor", "RESET SESSION AUTHORIZATION", reads[0])

	owner.cluster.must("GRANT clerk TO CURRENT_USER; SET ROLE clerk")
	assert.Equal(t, "42501", owner.cluster.do(request{sql: "SELECT zoneproof.status()"}).Code)
}
