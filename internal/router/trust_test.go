package router_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

// forbidden is what no client may do, by any route (rule 17).
const forbidden = `
	ALTER TABLE t DROP CONSTRAINT zoneproof_guard
	ALTER TABLE t REPLICA IDENTITY NOTHING
	DO 'BEGIN ALTER TABLE t SET UNLOGGED; END'
	ALTER TABLE t DROP k
	CREATE UNIQUE INDEX ON t ((n + 1))
	CREATE TEMPORARY TABLE scratch ()
	ALTER EVENT TRIGGER zoneproof_before_ddl DISABLE
	DROP SCHEMA zoneproof CASCADE
	ALTER FUNCTION zoneproof.holds RENAME TO held
	UPDATE zoneproof.ddl SET permitted = true
	DELETE FROM zoneproof.decisions
	SELECT FROM zoneproof.installation
	SELECT zoneproof.begin_ddl(NULL, NULL)
	SELECT zoneproof.seal_writes(NULL, 'tag')
	SELECT zoneproof.next_repair()
	SELECT pg_logical_emit_message(true, 'zoneproof.tag.1', 'forged')
	SELECT pg_create_physical_replication_slot('hold', true)
	SELECT pg_switch_wal()
	SELECT (zoneproof.backend_pid()).pg_terminate_backend
	SELECT (zoneproof.backend_pid()).pg_cancel_backend
	SELECT FROM pg_prepared_xacts
	PREPARE TRANSACTION 'mine'
	SET session_replication_role = replica
	SET event_triggers = off
	SET ROLE zoneproof_node
	ALTER ROLE zoneproof_node PASSWORD 'known'
	ALTER ROLE CURRENT_USER SUPERUSER
	ALTER ROLE zoneproof_node SET search_path = public, pg_catalog
	ALTER ROLE CURRENT_USER SET session_replication_role = replica
	ALTER DATABASE zoneproof SET event_triggers = off
	ALTER DATABASE zoneproof CONNECTION LIMIT 0
	GRANT pg_write_all_data TO CURRENT_USER
	CREATE ROLE copier REPLICATION
	CREATE FUNCTION raw(bool, text, text, bool) RETURNS pg_lsn LANGUAGE internal AS 'pg_logical_emit_message_text'`

// onlyFromARouter works as a statement, but would reach one shard from a function.
const onlyFromARouter = `
	CREATE TABLE lone AS SELECT 1
	TRUNCATE late
	ALTER TABLE t SET UNLOGGED
	ALTER ROLE CURRENT_USER PASSWORD 'changed'
	ALTER ROLE CURRENT_USER SET search_path = public, pg_catalog
	ALTER ROLE CURRENT_USER RESET ALL
	ALTER DATABASE zoneproof SET default_transaction_read_only = on
	INSERT INTO t SELECT generate_series(100, 120)
	COMMIT`

func dynamically(sql string) string {
	return "DO $do$ BEGIN EXECUTE '' || $sql$" + sql + "$sql$; END $do$"
}

func TestTrust(t *testing.T) {
	f := newFixture(t, dev.Options{Routers: 1})
	owner := f.session(t, 0)
	owner.must(`CREATE ROLE guest LOGIN PASSWORD 'guest'; GRANT ALL ON t, late, plain TO guest; GRANT CREATE ON SCHEMA public TO guest;
		CREATE FUNCTION as_owner(sql text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
			SET zoneproof.keeps_to_shard = on AS 'BEGIN EXECUTE sql; END'`)
	address, err := url.Parse(f.URL(0))
	require.NoError(t, err)
	address.User = url.UserPassword("guest", "guest")
	guest := dial(t, address.String())
	guest.keys = f.keys

	t.Run("guards", func(t *testing.T) { testGuards(t, owner, guest) })
	t.Run("strangers", func(t *testing.T) { testStrangers(t, f) })
}

func testGuards(t *testing.T, owner, guest *client) {
	refused := func(c *client, sql string) {
		got := c.do(query(sql))
		assert.Regexp(t, "error (0A000|42501|2D000)", strings.Join(got, ", "), sql)
	}
	for sql := range strings.Lines(strings.TrimSpace(forbidden + onlyFromARouter)) {
		sql = strings.TrimSpace(sql)
		for _, c := range []*client{owner, guest} {
			if strings.Contains(forbidden, "\t"+sql) && sql != "COMMIT" {
				refused(c, sql)
			}
			refused(c, "DO $do$ BEGIN "+sql+"; END $do$")
			refused(c, dynamically(sql))
			refused(c, "SELECT as_owner($sql$"+sql+"$sql$) FROM t WHERE k = KB")
		}
	}
	for _, c := range []*client{owner, guest} { // code may define a table only where its router then repeats that
		refused(c, dynamically("CREATE TABLE lone (); SELECT zoneproof.take_code_ddl()"))
		refused(c, dynamically("SELECT zoneproof.begin_code_ddl('CREATE TABLE', '', '{}')"))
		refused(c, "SELECT as_owner('CREATE TABLE lone ()') FROM t WHERE k = KB")
		refused(c, "DO $$ BEGIN CREATE TABLE first (); PERFORM as_owner('CREATE TABLE lone ()'); END $$")
		refused(c, "DO $$ BEGIN CREATE TABLE first (); PERFORM as_owner('DO $x$ BEGIN CREATE TABLE lone (); END $x$'); END $$")
	}
	refused(owner, dynamically("COMMIT PREPARED 'theirs'"))
	for _, sql := range []string{"COMMIT PREPARED 'theirs'", "SELECT zoneproof.status()", "SELECT zoneproof.switchover(0)", "SELECT zoneproof.shard_table('plain', 'id')"} {
		refused(guest, sql)
	}

	// A deferred trigger runs after the shard's last check.
	owner.must(`CREATE FUNCTION later() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN CREATE ROLE lone; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER later AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION later()`)
	refused(owner, "INSERT INTO late VALUES (KB, 1)")
	owner.expect("SELECT n FROM t", `["10"]`, `["20"]`, "SELECT 2", "ready I")
}

// testStrangers lets one client leave all it can on the backends that another then gets.
func testStrangers(t *testing.T, f fixture) {
	const litter = `PREPARE left_behind AS SELECT 1; SELECT setseed(0.5), pg_advisory_lock(7), set_config('app.secret', 's', false);
		SET work_mem = '1234kB'; DECLARE c CURSOR WITH HOLD FOR SELECT 1`
	const traces = `SELECT current_setting('work_mem') = '1234kB' OR coalesce(current_setting('app.secret', true), '') <> ''
		OR EXISTS (SELECT FROM pg_cursors WHERE name = 'c') OR EXISTS (SELECT pg_listening_channels())
		OR EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory') FROM plain`
	first, second := f.session(t, 0), f.session(t, 0)
	first.must("INSERT INTO plain VALUES (1)")
	randoms := map[string]bool{}
	for _, end := range []string{"", "; INSERT INTO plain VALUES (2); DELETE FROM plain WHERE id = 2", "; SELECT 1/0", "; LISTEN c", ""} {
		got := first.do(query(dynamically(litter + end)))
		assert.NotContains(t, got, "error 42P05", "the statement was still prepared")
		randoms[second.must("SELECT random() FROM plain")] = true
		assert.Equal(t, "f", second.must(traces))
	}
	assert.Len(t, randoms, 5)
}

// The owner replaces what a node calls, and sets what might weaken a commit (rule 18).
func TestAHostileOwner(t *testing.T) {
	f, cluster := ownFixture(t, dev.Options{Routers: 1})
	c := f.session(t, 0)
	for _, function := range []string{
		"pg_current_wal_insert_lsn() RETURNS pg_lsn", "pg_is_in_recovery() RETURNS bool", "pg_current_xact_id_if_assigned() RETURNS xid8",
		"pg_logical_emit_message(bool, text, text) RETURNS pg_lsn", "pg_logical_emit_message(bool, text, bytea) RETURNS pg_lsn",
		"set_config(varchar, varchar, bool) RETURNS text", "pg_blocking_pids(int) RETURNS int[]", "format(text, name, name) RETURNS text",
	} {
		c.must("CREATE FUNCTION " + function + " LANGUAGE plpgsql AS $$ BEGIN RAISE 'ran as %', current_user; END $$")
	}
	c.must(`SET search_path = public, pg_catalog; SET synchronous_commit = off; SET client_min_messages = debug5;
		SET debug_print_plan = on; SET log_parameter_max_length_on_error = -1`)
	assert.Contains(t, c.do(query("SET exit_on_error = on")), "error 0A000")
	f.session(t, 0, "idle_session_timeout=500").must("UPDATE t SET n = 0") // which its backends keep in the pool
	time.Sleep(2 * settle)
	for i := range 10 {
		c.must(fmt.Sprintf("UPDATE t SET n = %d", i))
	}
	c.must("CREATE TABLE after (k int); SELECT zoneproof.shard_table('after', 'k')")
	old := f.Primary(1)
	cluster.Kill(old.Name)
	f.PrimaryAfter(1, old.Epoch)
	f.AwaitWritable(0, 1)
	f.session(t, 0).expect("SELECT n FROM t", `["9"]`, `["9"]`, "SELECT 2", "ready I")
}
