package differential

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
)

func TestStoredSettings(t *testing.T) {
	t.Parallel()
	s := startServers(t, 2)
	owner := s.twins(t, "public")
	keys := keysApart(owner.cluster)
	owner.create(`CREATE ROLE analyst LOGIN PASSWORD 'secret'; CREATE ROLE guest LOGIN PASSWORD 'secret'; CREATE ROLE clerk; GRANT clerk TO guest, CURRENT_USER;
		CREATE SCHEMA "Old shop"; GRANT USAGE ON SCHEMA "Old shop" TO PUBLIC;
		CREATE TABLE sales (k int, at timestamptz); CREATE TABLE "Old shop".sales (k int, at timestamptz); GRANT ALL ON sales, "Old shop".sales TO PUBLIC;
		INSERT INTO "Old shop".sales SELECT g, '2020-02-03 04:05Z' FROM generate_series(1, 8) g;
		CREATE TEXT SEARCH CONFIGURATION passing (COPY = english)`, "sales", `"Old shop".sales`)
	logIn := func(role, options string) twins {
		return twins{connect(t, loggedInAs(t, s.URL(0), role)+options), connect(t, loggedInAs(t, s.stockURL, role)+options)}
	}
	inDatabase := func(sql string) { // whose name differs
		for _, side := range []client{owner.cluster, owner.stock} {
			side.must(side.must("SELECT format($$" + sql + "$$, current_database())")[0][0])
		}
	}
	probes := lines(keys.Replace(`
		SELECT current_user, current_setting('work_mem'), current_setting('statement_timeout'), current_setting('default_text_search_config')
		SELECT k, at FROM sales WHERE k = KB
		SELECT count(*), max(at)::text FROM sales
		UPDATE sales SET at = at WHERE k = KB
		SET TimeZone = 'America/Lima'; SET work_mem = '77MB'
		RESET TimeZone
		SHOW TimeZone
		DISCARD ALL
		SHOW work_mem`))
	listings := lines(`
		SELECT rolname, rolconfig FROM pg_roles WHERE rolname IN ('analyst', 'guest', 'reader')
		SELECT useconfig FROM pg_user WHERE usename = 'analyst'
		SELECT setrole::regrole::text, setdatabase = 0, setconfig FROM pg_catalog.pg_db_role_setting s WHERE setrole <> 10`)
	earlier := logIn("analyst", "")
	compare := func() {
		owner.each(listings...)
		for _, w := range []twins{earlier, logIn("analyst", ""), logIn("guest", ""), logIn("analyst", "&options=-c%20work_mem%3D5MB")} {
			w.each(probes...)
		}
	}

	owner.each(lines(`
		ALTER ROLE analyst SET search_path = "Old shop", public
		ALTER USER analyst SET TIME ZONE 'Asia/Tokyo'
		ALTER ROLE analyst SET work_mem = 2048
		ALTER ROLE analyst SET default_transaction_read_only = yes
		ALTER ROLE analyst SET default_text_search_config = 'public.passing'
		ALTER ROLE guest SET role = clerk
		ALTER ROLE guest SET work_mem = 'much'
		ALTER ROLE guest SET no_such_setting = 1
		ALTER ROLE nobody SET work_mem = 64
		BEGIN; ALTER ROLE guest SET work_mem = '9MB'; SAVEPOINT a; ALTER ROLE guest RESET ALL; ROLLBACK TO a; CREATE TABLE later ()
		SELECT setconfig FROM pg_db_role_setting WHERE setrole = 'guest'::regrole
		ROLLBACK`)...)
	inDatabase("ALTER DATABASE %I SET TimeZone = 'Europe/Paris'")
	inDatabase("ALTER DATABASE %I SET statement_timeout = '70s'")
	inDatabase("ALTER ROLE analyst IN DATABASE %I SET work_mem = '3MB'")
	compare()
	logIn("guest", "").each("ALTER ROLE analyst RESET ALL", "SET ROLE NONE", "ALTER ROLE ALL SET work_mem = 64", "ALTER ROLE guest SET log_statement = 'all'",
		"ALTER ROLE CURRENT_USER SET work_mem = '6MB'")
	owner.each("REVOKE clerk FROM guest", "DROP TEXT SEARCH CONFIGURATION passing", "ALTER ROLE analyst RESET default_transaction_read_only")
	compare() // two values are now invalid

	owner.cluster.must("CREATE FUNCTION listed() RETURNS bigint RETURN (SELECT count(*) FROM pg_db_role_setting)")
	owner.cluster.refused(lines(`
		ALTER ROLE guest SET standard_conforming_strings = off
		ALTER ROLE guest SET app.tenant = 1
		ALTER ROLE guest SET transaction_isolation = 'serializable'
		ALTER ROLE guest SET work_mem FROM CURRENT
		DO 'BEGIN CREATE TABLE beside (); ALTER ROLE guest RESET ALL; END'
		DO $$ BEGIN EXECUTE 'ALTER ROLE guest RESET ' || 'ALL'; END $$
		DO $$ BEGIN EXECUTE 'TABLE pg_db_' || 'role_setting'; END $$
		SELECT listed()`)...)

	inDatabase("ALTER DATABASE %I RESET ALL")
	owner.each("ALTER ROLE guest RENAME TO reader")
	logIn("reader", "").each(probes...)
	owner.each("DROP ROLE reader", "CREATE ROLE guest LOGIN PASSWORD 'secret'")
	compare()
}

func TestLimitsOfARole(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 2, Routers: 2, FrontDoor: true}).Steady()
	owner := connect(t, c.URL(0))
	owner.must(`CREATE ROLE reports LOGIN PASSWORD 'secret' CONNECTION LIMIT 2; CREATE ROLE guest LOGIN PASSWORD 'secret' VALID UNTIL '2100-01-01';
		CREATE TABLE sales (k int); SELECT zoneproof.shard_table('sales', 'k'); GRANT ALL ON sales TO PUBLIC`)
	awaitLogin := func(router int, role, code string) {
		t.Helper()
		require.EventuallyWithT(t, func(tried *assert.CollectT) {
			conn, err := pgconn.Connect(t.Context(), loggedInAs(t, c.URL(router), role))
			if assert.Equal(tried, code, pgsql.State(err)); err == nil {
				t.Cleanup(func() { _ = conn.Close(context.Background()) })
			}
		}, time.Minute, 50*time.Millisecond)
	}
	awaitLogin(1, "reports", "")
	reports, guest := connect(t, loggedInAs(t, c.URL(0), "reports")), connect(t, loggedInAs(t, c.URL(0), "guest"))
	awaitLogin(0, "reports", "53300")
	awaitLogin(1, "reports", "53300")
	_, err := pgconn.Connect(t.Context(), loggedInAs(t, c.FrontDoorURL(), "reports"))
	require.ErrorContains(t, err, "too many connections for role")

	owner.must("ALTER ROLE reports CONNECTION LIMIT 0; ALTER ROLE guest VALID UNTIL '2001-01-01'; ALTER ROLE reports SET work_mem = 999")
	awaitLogin(1, "guest", "28P01")
	for _, open := range []client{reports, guest} { // whose backends are new, and know of no limit
		open.must("INSERT INTO sales SELECT generate_series(1, 9)")
	}
	const listing = "SELECT rolconnlimit, concat(rolvaliduntil::date) FROM pg_roles WHERE rolname IN ('guest', 'reports') ORDER BY rolname"
	require.Equal(t, [][]string{{"-1", "2001-01-01"}, {"0", ""}}, owner.must(listing))
	owner.refused("DO 'BEGIN ALTER ROLE reports CONNECTION LIMIT -1; END'", "DO $$ BEGIN EXECUTE 'ALTER ROLE reports CONNECTION LIMIT ' || -1; END $$",
		"DO 'BEGIN CREATE ROLE other CONNECTION LIMIT 1; END'", "ALTER ROLE guest VALID UNTIL 'tomorrow'")

	owner.must("ALTER ROLE reports CONNECTION LIMIT -1; ALTER ROLE guest VALID UNTIL 'infinity'")
	require.Equal(t, [][]string{{"-1", "infinity"}, {"-1", ""}}, owner.must(listing))
	awaitLogin(1, "guest", "")
	awaitLogin(1, "reports", "")
}
