package differential

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/mover"
)

// Each part is expected to fail. They take turns on a cluster that begins with one shard.
func TestOpenBugsOfALoneShardThatGrows(t *testing.T) {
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
	t.Run("a comment on a view's column", func(t *testing.T) {
		c.must("CREATE VIEW described AS SELECT 1 AS n; COMMENT ON COLUMN described.n IS 'one'")
		defer c.must("DROP VIEW described")
		knownbug.Expect(t, "comment-on-a-views-column-stops-growth", join(), `unsupported object type "view column"`)
	})
	require.NoError(t, join())
	report, err := router.Move(t.Context(), "split(0, 1, max_hold => '5s')")
	require.NoError(t, err)
	move, err := router.Follow(t.Context(), report.Moves[0], func(mover.Status) {})
	require.NoError(t, err)
	require.True(t, move.Complete(), "%s", move)

	t.Run("a trigger's time", func(t *testing.T) {
		knownbug.Expect(t, "definitions-take-three-paths", c.try("UPDATE accounts SET at = NULL"), "0A000")
	})
	t.Run("a materialized view", func(t *testing.T) {
		knownbug.Expect(t, "definitions-take-three-paths", c.try("REFRESH MATERIALIZED VIEW takings"), "0A000")
	})
	t.Run("a policy's ties", func(t *testing.T) {
		beneath, err := devtest.ConnectBeneath(t.Context(), cluster.Primary(1))
		require.NoError(t, err)
		defer func() { _ = beneath.Close(t.Context()) }()
		client{t, beneath}.must("SET session_replication_role = replica; UPDATE public.shifts SET id = id WHERE id = 1") // a vacuum may reorder a copy so
		knownbug.Expect(t, "definitions-take-three-paths", unlike("[1]", c.must("SELECT count(DISTINCT region) FROM tickets")), "gives [2]")
	})
}

var madeOnALoneShard = []string{
	"CREATE TABLE accounts (k int PRIMARY KEY, at timestamptz); SELECT zoneproof.shard_table('accounts', 'k'); INSERT INTO accounts SELECT generate_series(1, 20)",
	"CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := CURRENT_TIMESTAMP; RETURN NEW; END'",
	"CREATE TRIGGER touch BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION touch()",
	"UPDATE accounts SET at = NULL",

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
	for _, part := range []struct{ name, trigger, write, symptom string }{
		{
			"NOTIFY in a trigger", "CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY tcn; RETURN NULL; END'; CREATE TRIGGER tell AFTER INSERT ON jobs EXECUTE FUNCTION tell()",
			"INSERT INTO jobs VALUES (1)", "0A000",
		},
		{
			"a dynamic NOTIFY of TRUNCATE", `CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('NOTIFY %I', 'tcn'); RETURN NULL; END $$;
				CREATE TRIGGER tell AFTER TRUNCATE ON jobs EXECUTE FUNCTION tell()`,
			"TRUNCATE jobs", "nothing was heard",
		},
		{
			"the extension tcn", "CREATE EXTENSION tcn; CREATE TRIGGER tell AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION triggered_change_notification()",
			"INSERT INTO jobs VALUES (1)", "nothing was heard",
		},
	} {
		t.Run(part.name, func(t *testing.T) {
			c := connect(t, url)
			c.must("CREATE TABLE jobs (id int PRIMARY KEY)")
			defer c.must("DROP TABLE jobs; DROP FUNCTION IF EXISTS tell")
			c.must(part.trigger)
			knownbug.Expect(t, "definitions-take-three-paths", c.isHeard(url, part.write), part.symptom)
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
