package differential

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/mover"
)

// The parts take turns on a cluster that begins with one shard.
func TestALoneShardsDefinitionsOutlastItsGrowth(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{Shards: 1, Routers: 1, Direct: true}).Steady()
	url := cluster.URL(0)
	testNotificationsOfALoneShard(t, url)

	c, router := connect(t, url), admin.Remote(url)
	for _, sql := range madeOnALoneShard {
		c.must(sql)
	}
	cluster.StartShard()
	join := func() error { return router.Join(t.Context(), 1, admin.Joining{MaxHold: "5s"}) }
	testAJoinNamesDefinitions(t, cluster, join)
	c.must(`CREATE VIEW described AS SELECT 1 AS n; CREATE MATERIALIZED VIEW described_once AS SELECT 1 AS n; CREATE TYPE described_pair AS (n int);
		COMMENT ON COLUMN described.n IS 'one'; COMMENT ON COLUMN described_once.n IS 'two'; COMMENT ON COLUMN described_pair.n IS 'three'`)
	require.NoError(t, join())
	t.Run("comments on columns of what is no table", func(t *testing.T) {
		beneath, err := devtest.ConnectBeneath(t.Context(), cluster.Primary(1))
		require.NoError(t, err)
		defer func() { _ = beneath.Close(t.Context()) }()
		require.Equal(t, [][]string{{"one"}, {"two"}, {"three"}},
			client{t, beneath}.must("SELECT col_description(oid, 1) FROM pg_class WHERE relname LIKE 'described%' ORDER BY relname"))
	})
	report, err := router.Move(t.Context(), "split(0, 1, max_hold => '5s')")
	require.NoError(t, err)
	move, err := router.Follow(t.Context(), report.Moves[0], func(mover.Status) {})
	require.NoError(t, err)
	require.True(t, move.Complete(), "%s", move)

	t.Run("a trigger's time", func(t *testing.T) {
		c.must("UPDATE accounts SET at = NULL")
		require.Equal(t, [][]string{{"1"}}, c.must("SELECT count(DISTINCT at) FROM accounts"))
	})
	t.Run("a policy's ties", func(t *testing.T) {
		beneath, err := devtest.ConnectBeneath(t.Context(), cluster.Primary(1))
		require.NoError(t, err)
		defer func() { _ = beneath.Close(t.Context()) }()
		client{t, beneath}.must("SET session_replication_role = replica; UPDATE public.shifts SET id = id WHERE id = 1") // a vacuum may reorder a copy so
		require.Equal(t, [][]string{{"1"}}, c.must("SELECT count(DISTINCT region) FROM tickets"))
	})
	t.Run("a block", func(t *testing.T) { testDefinitionsOfABlock(t, url) })
	t.Run("a later join names a policy too", func(t *testing.T) {
		c.must("CREATE TABLE rota (id int PRIMARY KEY, region text); CREATE POLICY early ON tickets USING (region = (SELECT region FROM rota LIMIT 1))")
		c.must("SELECT zoneproof.reference_table('rota')")
		require.ErrorContains(t, router.CheckJoin(t.Context(), 2, admin.Joining{MaxHold: "5s"}), "the policy early on public.tickets")
	})
}

func testAJoinNamesDefinitions(t *testing.T, cluster *devtest.Cluster, join func() error) {
	c := connect(t, cluster.URL(0))
	c.must("CREATE TABLE rota (id int PRIMARY KEY, region text, pay numeric, hours float8, notes json, code varchar(9), days int)")
	orders := []string{
		"region = (SELECT region FROM rota ORDER BY hours LIMIT 1)", "k = (SELECT pay FROM rota LIMIT 1)", "region = (SELECT notes::text FROM rota LIMIT 1)",
		"region = (SELECT string_agg(code, ',') FROM rota)", "k < (SELECT corr(days, days + 1) FROM rota)",
		"region = (SELECT DISTINCT region FROM rota LIMIT 1)", "region = (SELECT region FROM rota GROUP BY region LIMIT 1)", "k < (SELECT sum(hours) FROM rota)",
		"region = (SELECT string_agg(region, ',') FROM rota)", "region = (SELECT DISTINCT ON (hours) region FROM rota LIMIT 1)",
		"region = (ARRAY(SELECT r.region FROM rota r JOIN shifts s USING (id)))[1]", "region = (SELECT r::text FROM rota r LIMIT 1)",
	}
	const view = "VIEW overtime AS SELECT k FROM tickets WHERE k < (SELECT sum(sqrt(pay)) FROM rota)"
	c.must("CREATE TABLE passes (k int, region text); SELECT zoneproof.shard_table('passes', 'k'); CREATE " + view)
	for i, order := range orders {
		c.must(fmt.Sprintf("CREATE POLICY early%d ON passes USING (%s)", i, order))
	}
	c.must("SELECT zoneproof.reference_table('rota')")
	err := join()
	require.ErrorContains(t, err, "the view public.overtime")
	for i, order := range orders {
		require.ErrorContains(t, err, fmt.Sprintf("the policy early%d on public.passes", i))
		c.must(fmt.Sprintf("ALTER POLICY early%d ON passes USING (%s)", i, order))
	}
	c.must("CREATE OR REPLACE " + view)

	c.must("CREATE MATERIALIZED VIEW weights AS SELECT reltuples FROM pg_class")
	err = join()
	require.ErrorContains(t, err, "give --accept-refusals:\nREFRESH MATERIALIZED VIEW public.takings: its query reaches a sharded table")
	require.ErrorContains(t, err, "REFRESH MATERIALIZED VIEW public.weights: its query reads one shard's statistics")
	c.must("DROP MATERIALIZED VIEW takings, weights; DROP TABLE passes; DROP TABLE rota CASCADE")
}

func testDefinitionsOfABlock(t *testing.T, url string) {
	c := connect(t, url)
	c.must(`DO $$ BEGIN
		CREATE FUNCTION draft() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY tcn; RETURN NULL; END';
		ALTER FUNCTION draft RENAME TO announce; ALTER FUNCTION announce SET work_mem = '9MB';
		CREATE TRIGGER announce AFTER UPDATE ON events EXECUTE FUNCTION announce();
		CREATE FUNCTION passing() RETURNS void LANGUAGE plpgsql AS 'BEGIN NOTIFY gone; END'; DROP FUNCTION passing;
		CREATE OR REPLACE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := CURRENT_TIMESTAMP + ''1 day''; RETURN NEW; END';
		END $$`)
	require.NoError(t, c.isHeard(url, "UPDATE events SET id = id"))
	require.Equal(t, [][]string{{"announce", "{work_mem=9MB}"}}, c.must("SELECT proname, proconfig FROM pg_proc WHERE proname IN ('draft', 'announce', 'passing')"))
	c.must("UPDATE accounts SET at = NULL")
	require.Equal(t, [][]string{{"1", "t"}}, c.must("SELECT count(DISTINCT at), min(at) > now() FROM accounts"))
	c.must("DO $$ BEGIN DROP POLICY on_duty ON tickets; CREATE POLICY on_duty ON tickets USING (region = (SELECT region FROM shifts LIMIT 1)); END $$")
	require.Equal(t, [][]string{{"1"}}, c.must("SELECT count(DISTINCT region) FROM tickets"))
	c.must("DO $$ BEGIN CREATE TABLE memos (region text); CREATE POLICY local ON memos WITH CHECK (region = (SELECT region FROM shifts LIMIT 1)); END $$")
	require.Contains(t, c.must("SELECT with_check FROM pg_policies WHERE policyname = 'local'")[0][0], "ORDER BY")
}

var madeOnALoneShard = []string{
	"CREATE TABLE accounts (k int PRIMARY KEY, at timestamptz); SELECT zoneproof.shard_table('accounts', 'k'); INSERT INTO accounts SELECT generate_series(1, 20)",
	"CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := CURRENT_TIMESTAMP; RETURN NEW; END'",
	"CREATE TRIGGER touch BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION touch()",
	"UPDATE accounts SET at = NULL",

	"CREATE FUNCTION is_due() RETURNS boolean LANGUAGE plpgsql AS 'DECLARE n int := 7; notify boolean; BEGIN notify := n > 5; RETURN notify; END'",
	"SELECT is_due()",

	"CREATE TABLE events (id int); INSERT INTO events VALUES (1), (2)",
	"CREATE FUNCTION sold(event int) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM public.accounts WHERE k = event'",
	"CREATE MATERIALIZED VIEW takings AS SELECT id, sold(id) FROM events WITH NO DATA",
	"REFRESH MATERIALIZED VIEW takings",

	"CREATE TABLE tickets (k int PRIMARY KEY, region text); SELECT zoneproof.shard_table('tickets', 'k')",
	"INSERT INTO tickets SELECT k, CASE WHEN k <= 20 THEN 'north' ELSE 'south' END FROM generate_series(1, 40) k",
	"CREATE TABLE shifts (id int PRIMARY KEY, day int, region text); SELECT zoneproof.reference_table('shifts')",
	"INSERT INTO shifts VALUES (1, 2, 'north'), (2, 2, 'south')",
	"CREATE POLICY on_duty ON tickets USING (region = (SELECT region FROM shifts ORDER BY day DESC LIMIT 1))",
	"ALTER TABLE tickets ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
}

func testNotificationsOfALoneShard(t *testing.T, url string) {
	for _, part := range []struct{ name, trigger, write, refusal string }{
		{
			"NOTIFY in a trigger", "CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY tcn; RETURN NULL; END'; CREATE TRIGGER tell AFTER INSERT ON jobs EXECUTE FUNCTION tell()",
			"INSERT INTO jobs VALUES (1)", "",
		},
		{
			"NOTIFY in a block's trigger", `DO $$ BEGIN CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY tcn; RETURN NULL; END';
				CREATE TRIGGER tell AFTER TRUNCATE ON jobs EXECUTE FUNCTION tell(); END $$`,
			"TRUNCATE jobs", "",
		},
		{
			"a dynamic call of TRUNCATE", `CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT pg_notify(%L, NULL)', 'tcn'); RETURN NULL; END $$;
				CREATE TRIGGER tell AFTER TRUNCATE ON jobs EXECUTE FUNCTION tell()`,
			"TRUNCATE jobs", "",
		},
		{
			"a dynamic NOTIFY of TRUNCATE", `CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('NOTIFY %I', 'tcn'); RETURN NULL; END $$;
				CREATE TRIGGER tell AFTER TRUNCATE ON jobs EXECUTE FUNCTION tell()`,
			"TRUNCATE jobs", "0A000",
		},
		{
			"the extension tcn", "CREATE EXTENSION tcn; CREATE TRIGGER tell AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION triggered_change_notification()",
			"INSERT INTO jobs VALUES (1)", "0A000",
		},
	} {
		t.Run(part.name, func(t *testing.T) {
			c := connect(t, url)
			c.must("CREATE TABLE jobs (id int PRIMARY KEY)")
			defer c.must("DROP TABLE jobs; DROP FUNCTION IF EXISTS tell")
			c.must(part.trigger)
			if err := c.isHeard(url, part.write); part.refusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, part.refusal)
			}
		})
	}
}

// isHeard runs a write that should notify the channel tcn.
func (c client) isHeard(url, write string) error {
	config, err := pgconn.ParseConfig(url)
	require.NoError(c.t, err)
	var heard []string
	config.OnNotification = func(_ *pgconn.PgConn, n *pgconn.Notification) { heard = append(heard, n.Payload) }
	listener, err := pgconn.ConnectConfig(c.t.Context(), config)
	require.NoError(c.t, err)
	defer func() { _ = listener.Close(c.t.Context()) }()
	client{c.t, listener}.must("LISTEN tcn")
	if err := c.try(write); err != nil {
		return err
	}
	c.must("NOTIFY tcn, 'last'")
	for !slices.Contains(heard, "last") {
		require.NoError(c.t, listener.WaitForNotification(c.t.Context()))
	}
	if len(heard) == 1 {
		return fmt.Errorf("nothing was heard of %s", write)
	}
	return nil
}
