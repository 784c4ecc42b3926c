package move_test

import (
	"io"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/move"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/postgres/pgtest"
)

func TestADumpGivesNobodyMoreThanItsSourceDid(t *testing.T) {
	t.Parallel()
	url := devtest.Start(t, dev.Options{Shards: 2, Routers: 1, Settings: map[string]string{
		"zoneproof.allowed_extensions": "queue", "extension_control_path": pgtest.QueueExtension(t),
	}}).Steady().URL(0)
	load := func(script string) error {
		return move.Load{URL: url, Dump: strings.NewReader(script), Progress: io.Discard}.Run(t.Context())
	}
	// as gives the SQLSTATE of a login and a statement.
	as := func(role, sql string) string {
		config, err := pgconn.ParseConfig(url)
		require.NoError(t, err)
		config.User, config.Password = role, "secret"
		conn, err := pgconn.ConnectConfig(t.Context(), config)
		if err == nil {
			defer func() { _ = conn.Close(t.Context()) }()
			err = conn.Exec(t.Context(), sql).Close()
		}
		require.Equal(t, err == nil, pgsql.State(err) == "", err)
		return pgsql.State(err)
	}
	const empty = "DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC;"

	t.Run("roles and routines", func(t *testing.T) {
		psql(t, url, `CREATE ROLE leaver LOGIN PASSWORD 'secret' VALID UNTIL '2020-01-01'; CREATE ROLE web LOGIN PASSWORD 'secret' CONNECTION LIMIT 5 VALID UNTIL '2100-01-01';
			CREATE TABLE cards (n int); INSERT INTO cards VALUES (1); CREATE TABLE visits (note text); INSERT INTO visits VALUES ('a visit');
			CREATE FUNCTION erase() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'DELETE FROM public.cards RETURNING n';
			CREATE AGGREGATE heads(*) (sfunc = int8inc, stype = bigint, initcond = 0); CREATE TABLE events (id int PRIMARY KEY, name text);
			CREATE FUNCTION late() RETURNS text SECURITY DEFINER RETURN (SELECT name FROM events GROUP BY id);
			REVOKE ALL ON ROUTINE erase, heads, late FROM PUBLIC;
			CREATE ROLE shop; GRANT shop TO CURRENT_USER; GRANT ALL ON SCHEMA public TO shop; GRANT ALL ON ROUTINE heads TO shop; SET ROLE shop;
			CREATE FUNCTION one() RETURNS bigint LANGUAGE sql AS 'SELECT public.heads(*)'; CREATE TABLE splits (n int CHECK (n = one())); INSERT INTO splits VALUES (1)`)
		script := dumped(t, move.Dump{URL: url})
		require.Equal(t, "5\n", psql(t, single(t, script), "SELECT rolconnlimit FROM pg_roles WHERE rolname = 'web' AND rolvaliduntil > now()"))

		psql(t, url, empty+"DROP ROLE leaver, web, shop")
		require.NoError(t, move.Load{URL: url, Dump: strings.NewReader(script), Progress: t.Output()}.Check(t.Context()))
		start, _, _ := strings.Cut(script, "a visit")
		require.Error(t, load(start))
		require.Equal(t, "28P01", as("leaver", ""))
		require.Equal(t, "42501", as("web", "SELECT public.erase()"))
		require.Equal(t, "42501", as("web", "SELECT public.heads(*)"))
		require.NoError(t, load(script))
		require.Empty(t, as("web", "SELECT 1"))

		psql(t, url, empty+"ALTER ROLE web VALID UNTIL '2020-01-01'; ALTER ROLE leaver VALID UNTIL 'infinity'")
		require.NoError(t, load(script))
		require.Equal(t, []string{"28P01", ""}, []string{as("web", ""), as("leaver", "")}, "existing roles stay as they are")
		psql(t, url, empty)
	})

	t.Run("materialized views", func(t *testing.T) {
		psql(t, url, "ALTER DATABASE zoneproof SET TimeZone = 'America/New_York'")
		psql(t, url, `CREATE ROLE acme; GRANT acme TO CURRENT_USER; GRANT ALL ON SCHEMA public TO acme;
			CREATE TABLE sales (tenant text, at timestamptz); INSERT INTO sales VALUES ('acme', '2030-05-17 21:00'), ('globex', '2030-05-18');
			ALTER TABLE sales ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON sales USING (tenant = current_user); GRANT SELECT ON sales TO acme;
			CREATE ROLE readers; GRANT readers TO CURRENT_USER; CREATE POLICY some_rows ON sales TO readers USING (tenant = 'globex');
			ALTER TABLE sales FORCE ROW LEVEL SECURITY; CREATE MATERIALIZED VIEW before AS SELECT tenant FROM sales; CREATE MATERIALIZED VIEW next AS TABLE before;
			SET ROLE acme; CREATE MATERIALIZED VIEW mine AS SELECT tenant, at::date FROM sales`)
		const views, mine = "TABLE mine; TABLE next", "acme|2030-05-17\nglobex\n"
		require.Equal(t, mine, psql(t, url, views))
		script := dumped(t, move.Dump{URL: url})
		require.Equal(t, "acme|2030-05-17\n", psql(t, single(t, script), "TABLE mine"))
		psql(t, url, empty+"DROP ROLE acme, readers; ALTER DATABASE zoneproof RESET ALL")
		require.NoError(t, load(script))
		require.Equal(t, mine, psql(t, url, views))
		psql(t, url, empty)
	})

	t.Run("an extension's rows", func(t *testing.T) {
		psql(t, url, "CREATE EXTENSION queue; INSERT INTO jobs (body) VALUES ('send the tickets')")
		for _, live := range []bool{false, true} {
			script := dumped(t, move.Dump{URL: url, Live: live})
			psql(t, url, empty)
			require.NoError(t, load(script))
			require.Equal(t, "0|its own\n1|send the tickets\n", psql(t, url, "TABLE jobs ORDER BY id"))
		}
		require.Equal(t, "2\n", psql(t, url, "INSERT INTO jobs DEFAULT VALUES RETURNING id"))
	})
}
