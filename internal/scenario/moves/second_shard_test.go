package moves

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/stop"
)

func TestAClusterOfOneShardGrows(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 1, Routers: 2}).Steady()
	s, other, open := stageOn(t, c.Shared, 0), stageOn(t, c.Shared, 1), stageOn(t, c.Shared, 1)
	script, err := os.ReadFile("testdata/alone.sql")
	require.NoError(t, err)
	s.exec(sale)
	s.exec(venues)
	s.exec("%s", script)
	check := func() error { return s.router.CheckJoin(t.Context(), 1, admin.Joining{MaxHold: "5s"}) }
	require.NoError(t, check())

	t.Log("the check names what a second shard would break")
	for _, obstacle := range []struct{ made, named, mended string }{
		{"ALTER SEQUENCE blocks CYCLE", "public.blocks feeds a sharded table and cycles", "ALTER SEQUENCE blocks NO CYCLE"},
		{"CREATE FUNCTION later(xid, xid) RETURNS xid RETURN $2;\nCREATE AGGREGATE aged(xid) (sfunc = later, stype = xid, finalfunc = age)", "has the built-in age as a part", "DROP AGGREGATE aged(xid)"},
		{"CREATE TABLE terms (q tsquery);\nSELECT zoneproof.reference_table('terms')", "reference table public.terms apart", "DROP TABLE terms"},
		{"CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM orders'", "the function public.total: ", "DROP FUNCTION total"},
		{"ALTER TABLE visits ADD at pg_lsn;\nALTER TABLE visits ALTER at SET DEFAULT pg_current_wal_lsn()", "pg_current_wal_lsn", "ALTER TABLE visits DROP at"},
		{"ALTER TABLE visits ADD kind regclass DEFAULT " + s.value("SELECT 'orders'::regclass::oid"), "for column kind of table public.visits", "ALTER TABLE visits DROP kind"},
		{"ALTER TABLE visits ADD n int, ADD kind regclass GENERATED ALWAYS AS (n) STORED", "for column kind of table public.visits", "ALTER TABLE visits DROP kind, DROP n"},
		{"ALTER TABLE visits ADD n bigint;\nALTER TABLE visits ALTER n SET DEFAULT nextval('settings_id_seq'::text)", "public.visits.n names its sequence as text", "ALTER TABLE visits DROP n"},
		{
			"CREATE FUNCTION stamp_it() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('settings_id_seq'); RETURN NEW; END $$;\n" +
				"CREATE TRIGGER stamped BEFORE INSERT ON visits FOR EACH ROW EXECUTE FUNCTION stamp_it()",
			"INSERT INTO public.visits: it calls nextval", "DROP FUNCTION stamp_it CASCADE",
		},
	} {
		s.exec(obstacle.made)
		require.ErrorContains(t, check(), obstacle.named)
		s.exec(obstacle.mended)
	}
	require.Equal(t, []string{"0"}, s.beneath("SELECT count(*) FROM zoneproof.interleaved"))

	t.Log("so does the join, for what was made since")
	c.StartShard()
	s.exec("CREATE FUNCTION ration() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM settings; RETURN NULL; END $$")
	s.exec("CREATE TRIGGER rationed AFTER DELETE ON visits FOR EACH ROW EXECUTE FUNCTION ration()")
	require.ErrorContains(t, s.join(1), "DELETE FROM public.visits: ")
	s.exec("DROP FUNCTION ration CASCADE")

	t.Log("sessions have cached plans, a lock and an open transaction, and more comes during the join")
	for range 8 {
		other.exec("INSERT INTO gifts (event, buyer) VALUES (1, 1);\nSELECT own_id()")
	}
	backend, err := devtest.ConnectBeneath(t.Context(), c.Primary(0))
	require.NoError(t, err)
	defer func() { _ = backend.Close(t.Context()) }()
	require.NoError(t, backend.Exec(t.Context(), "PREPARE id AS SELECT txid_current(); EXECUTE id").Close())
	other.exec("SELECT pg_advisory_lock(7)")
	open.exec("BEGIN;\nSELECT txid_current() FROM settings")
	held := c.StopAt(stop.AfterCopy)
	joined := s.joinLater(1)
	release := held()
	renamed := s.later("UPDATE venues SET name = 'orders' WHERE id = 1")
	s.awaitWaiters(1)
	other.exec("INSERT INTO orders (event, buyer) VALUES (1, 'late');\nSELECT setval('blocks', 9007)")
	highest := other.value("SELECT max(id) FROM orders")
	release()
	require.NoError(t, joined())
	require.Equal(t, "UPDATE 1 <nil>", renamed())
	planned, err := backend.Exec(t.Context(), "EXPLAIN (VERBOSE, FORMAT JSON) EXECUTE id; SELECT zoneproof.recent_ddl() -> 'since' = zoneproof.recent_ddl() -> 'version'").ReadAll()
	require.NoError(t, err)
	require.Contains(t, string(planned[0].Rows[0][0]), "CASE WHEN", "the plan has the wrapper")
	require.Equal(t, "t", string(planned[1].Rows[0][0]), "no earlier catalog passes")
	open.requireState("40001", "SELECT txid_current()")
	open.exec("ROLLBACK")
	other.exec("BEGIN;\nUPDATE orders SET buyer = 'later' WHERE event = 1 AND buyer = 'late';\nCOMMIT")
	require.Equal(t, "t", other.value("SELECT own_id() > 2 ^ 56"))
	require.Equal(t, "f", s.value("SELECT pg_try_advisory_xact_lock(7)"))
	other.exec("SELECT pg_advisory_unlock(7)")

	t.Log("rows move to it, and to a third")
	s.exec("UPDATE gifts SET made = NULL")
	before := s.rows()
	s.finish(s.start("split(0, 1, %s)", patient))
	c.StartShard()
	require.NoError(t, s.join(2))
	s.finish(s.start("split(1, 2, %s)", patient))
	require.Equal(t, before, s.rows())
	s.exec("UPDATE venues SET name = 'all' WHERE id = 2")
	s.requireEverywhere(3, "SELECT md5(string_agg(v::text, '' ORDER BY id)) FROM public.venues v")
	s.requireEverywhere(3, "SELECT count(*) FROM zoneproof.wrapped WHERE name ~ '^(txid|pg_stat|pg_current)'")

	for shard := range 3 {
		key := s.keysOn(shard)[1]
		require.Equal(t, key, other.value("SELECT event FROM orders WHERE buyer = 'buyer %s/1'", key))
		require.Equal(t, "3", other.value("SELECT sold(%s)", key))
		other.requireState("23505", "INSERT INTO buyers (mail) VALUES ('mail %s')", key)
		other.requireState("23503", "DELETE FROM buyers WHERE id = %s", key)
		other.requireState("23503", "DELETE FROM venues WHERE id = %s", key)
		other.exec("BEGIN;\nINSERT INTO orders (event, buyer) VALUES (%s, 'new');\nSELECT pg_advisory_xact_lock(%[1]s)", key)
		require.Equal(t, "f", s.value("SELECT pg_try_advisory_xact_lock(%s)", key))
		other.exec("INSERT INTO gifts (event, buyer) VALUES (%s, 1);\nCOMMIT", key)
	}
	s.exec("INSERT INTO buyers (mail) VALUES ('new'), ('newer');\nINSERT INTO settings VALUES ('closed')")
	require.Equal(t, "3", s.value("SELECT count(DISTINCT id) FROM orders WHERE id > %s", highest))
	require.Equal(t, "3", s.value("SELECT count(DISTINCT block / 50) FROM gifts WHERE block >= 9057 AND made > 2 ^ 56"))
	s.requireState("0A000", "DO $$ BEGIN EXECUTE 'SELECT FROM ' || 'orders'; END $$")
	s.exec("TRUNCATE visits;\nALTER TABLE orders ADD note text")
	require.Equal(t, "0", s.value("SELECT count(*) FROM visits"))
	s.requireTidy()
}
