package moves

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/stop"
)

const venues = `CREATE TABLE venues (id serial PRIMARY KEY, name text);
	SELECT zoneproof.reference_table('venues');
	INSERT INTO venues (name) SELECT 'hall ' || n FROM generate_series(1, 6000) AS n`

func (s *stage) join(shard int) error {
	return s.router.Join(s.t.Context(), shard, admin.Joining{MaxHold: "5s"})
}

// joinLater returns what waits for the outcome.
func (s *stage) joinLater(shard int) func() error {
	done := make(chan error, 1)
	go func() { done <- s.join(shard) }()
	return func() error { return <-done }
}

// requireEverywhere has a query give one value on each of so many shards.
func (s *stage) requireEverywhere(shards int, sql string) {
	s.t.Helper()
	values := s.beneath(sql)
	require.Len(s.t, values, shards, sql)
	require.Equal(s.t, values[0], values[shards-1], sql)
}

func TestAShardJoins(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 2, Routers: 2}).Steady()
	s, sleeper := stageOn(t, c.Shared, 0), stageOn(t, c.Shared, 1)
	script, err := os.ReadFile("testdata/joined.sql")
	require.NoError(t, err)
	s.exec(sale)
	s.exec(venues)
	s.exec("%s", script)
	s.exec("ALTER ROLE CURRENT_USER SET work_mem = '5MB'; ALTER DATABASE zoneproof SET temp_buffers = '9MB'")
	s.exec("CREATE ROLE passing CONNECTION LIMIT 3 VALID UNTIL '2100-01-01'")
	s.finish(s.start("isolate('orders', %s, 1, %s)", s.keysOn(0)[0], patient))

	t.Log("a shard that is only listed concerns no client")
	c.StartShard()
	s.exec("CREATE TABLE late (n serial)")
	require.Equal(t, "2", s.value("SELECT count(*) FROM zoneproof.shards()"))
	s.awaitValue(`"unjoined":true`, "SELECT zoneproof.status()")
	_, err = s.router.Move(t.Context(), "split(0, 2)")
	require.ErrorContains(t, err, "a shard from 0 to 1")
	require.ErrorContains(t, s.join(3), "a shard from 0 to 2")
	require.ErrorContains(t, s.join(2), "differs from what its text")
	s.exec("UPDATE shop.prices SET terms = terms::text::tsquery")
	require.ErrorContains(t, s.join(2), `stored form of the rule "_RETURN" on shop.counted`)
	s.exec("DROP VIEW shop.counted")

	t.Log("what was planned for two shards, and waits for the join, reaches three")
	const drawn = "SELECT string_agg(last_value::text, ' ' ORDER BY sequencename) FROM pg_sequences WHERE sequencename IN ('orders_id_seq', 'falling')"
	last, held := s.value(drawn), c.StopAt(stop.AfterCopy)
	joined := s.joinLater(2)
	release := held()
	renamed := s.later("UPDATE venues SET name = 'orders' WHERE id = 1")
	indexed := s.later("CREATE UNIQUE INDEX CONCURRENTLY by_id ON orders (id, event)")
	s.awaitWaiters(2)
	release()
	require.NoError(t, joined())
	require.Equal(t, "UPDATE 1 <nil>", renamed())
	require.Equal(t, "CREATE INDEX <nil>", indexed())
	require.NoError(t, s.join(2), "again")
	require.Equal(t, last, s.value(drawn))
	for _, sql := range []string{
		"SELECT md5(string_agg(v::text, '' ORDER BY id)) FROM public.venues v",
		"SELECT string_agg(p::text, '' ORDER BY id) FROM shop.prices p",
		"SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('public.by_id')",
		"SELECT version FROM zoneproof.ddl",
		"SELECT array_agg(zoneproof.shard_of(k)) FROM generate_series(1, 60) AS k",
		"SELECT pg_get_viewdef('shop.sold')",
		"SELECT pg_get_viewdef('shop.renamed')",
		"SELECT proowner::regrole FROM pg_proc WHERE proname = 'sign_of'",
		"SELECT datacl FROM pg_database",
		"SELECT array_agg(f ORDER BY f) FROM pg_parameter_acl, concat(parname, paracl) AS f",
		"SELECT array_agg(to_jsonb(r) - 'oid' ORDER BY rolname) FROM pg_roles r WHERE NOT rolsuper",
		"SELECT array_agg(f ORDER BY f) FROM pg_shdescription, concat(pg_describe_object(classoid, objoid, 0), description) AS f",
		"SELECT array_agg(f ORDER BY f) FROM pg_description, concat(pg_describe_object(classoid, objoid, objsubid), description) AS f WHERE objoid >= 16384",
		"SELECT array_agg(f ORDER BY f) FROM pg_shdepend, concat(pg_describe_object(classid, objid, objsubid), deptype, refobjid::regrole) AS f",
		"SELECT array_agg(f ORDER BY f) FROM pg_auth_members, concat(roleid::regrole, member::regrole, grantor::regrole, admin_option, set_option) AS f",
		"SELECT array_agg(f ORDER BY f) FROM zoneproof.db_role_settings(), concat(setrole::regrole, setdatabase = 0, setconfig) AS f WHERE setrole <> 10",
		"SELECT array_agg(f ORDER BY f) FROM pg_trigger, pg_get_triggerdef(oid) AS f WHERE NOT tgisinternal",
	} {
		s.requireEverywhere(3, sql)
	}

	t.Log("so does DDL, which has a join to itself since it can deadlock with those two")
	c.StartShard()
	held = c.StopAt(stop.AfterCopy)
	joined = s.joinLater(3)
	release = held()
	defined := s.later("CREATE TABLE more_orders ()")
	s.awaitWaiters(1)
	release()
	require.NoError(t, joined())
	require.Equal(t, "CREATE TABLE <nil>", defined())
	s.requireEverywhere(4, "SELECT 'public.more_orders'::regclass")

	t.Log("it takes rows, unknown to a router that sleeps")
	before := s.rows()
	c.Pause("router:1")
	if *everyFault {
		c.StartShard()
		require.NoError(t, s.join(4))
		s.finish(s.start("split(1, 4, %s)", patient))
	}
	s.finish(s.start("split(0, 2, %s)", patient))
	c.Resume("router:1")
	insist(t, c.URL(1), "SELECT FROM orders HAVING count(*) = 180")
	require.Equal(t, before, s.rows())
	s.exec("SELECT zoneproof.global_index('visits', 'page')")
	require.Equal(t, "12000", s.value("SELECT count(*) FROM visits WHERE page = 'home'"))
	key := s.keysOn(2)[0]
	require.Equal(t, key, sleeper.value("SELECT event FROM orders WHERE buyer = 'buyer %s/1'", key))

	t.Log("serials stay unique and rising, and the new shard enforces all that the others do")
	highest := s.value("SELECT max(id) FROM orders")
	for event := 1; event <= 60; event++ {
		s.exec("INSERT INTO orders (event, buyer) VALUES (%d, 'new')", event)
	}
	s.exec("INSERT INTO orders (event, buyer) SELECT generate_series(1, 60), 'new'")
	require.Equal(t, "120", s.value("SELECT count(DISTINCT id) FROM orders WHERE id > %s", highest))
	require.Equal(t, "1", s.value("SELECT increment_by FROM pg_sequences WHERE sequencename = 'orders_id_seq'"))
	require.Equal(t, "X", s.value("INSERT INTO shop.tickets (event, price, note) VALUES (%s, 1, 'x') RETURNING note", key))
	_, err = s.conn.Exec(t.Context(), fmt.Sprintf("INSERT INTO shop.tickets (event, price) VALUES (%s, 9)", key))
	require.ErrorContains(t, err, "23503")
	_, err = s.conn.Exec(t.Context(), "DELETE FROM shop.prices WHERE id = 1")
	require.ErrorContains(t, err, "23503")
	s.exec("BEGIN;\nUPDATE orders SET buyer = 'locked' WHERE event = %s;\nSELECT pg_advisory_xact_lock(7)", key)
	require.Equal(t, "f", sleeper.value("SELECT pg_try_advisory_lock(7)"))
	s.exec("COMMIT")

	t.Log("DDL that compares the shards allows for other column numbers, and for a respelled index")
	s.exec("DO $$ BEGIN CREATE TABLE later (); END $$")
	s.exec("TRUNCATE shop.notes")
	s.requireTidy()
}

func joinLosses() (all []loss) {
	for _, at := range []stop.Point{stop.AfterCopy, stop.AfterHold, stop.AfterPrepare, stop.AfterDecision} {
		for _, victim := range []string{"source", "target", "router", "zone"} {
			all = append(all, loss{at, victim, dev.Kill})
		}
	}
	return all
}

func TestJoinsSurviveLosses(t *testing.T) {
	if !*everyFault {
		t.Skip("each case takes a cluster of three shards: run make test-steps")
	}
	t.Parallel()
	for _, l := range joinLosses() {
		for _, shards := range []int{1, 2} {
			t.Run(fmt.Sprint(l, " with ", shards), func(t *testing.T) { surviveInJoin(t, l, shards) })
		}
	}
}

func surviveInJoin(t *testing.T, l loss, shards int) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: shards, Routers: 2}).Steady()
	s := stageOn(t, c.Shared, 0)
	s.exec(sale)
	s.exec(venues)
	c.StartShard()
	reached := c.StopAt(l.at)
	joined := s.joinLater(shards)
	release := reached()
	victim := map[string]string{"source": c.Primary(0).Name, "target": c.Primary(shards).Name, "router": "router:0", "zone": "zone:a"}[l.victim]
	c.Kill(victim)
	release()

	insist(t, c.URL(1), "UPDATE venues SET name = 'survivor' WHERE id = 1")
	insist(t, c.URL(1), "SELECT nextval('orders_id_seq')")
	c.Start(victim)
	c.WaitWhole()
	t.Log("the first call:", joined())
	s = stageOn(t, c.Shared, 1)
	require.NoError(t, s.join(shards))
	s.finish(s.start("isolate('orders', 1, %d, %s)", shards, patient))
	s.exec("INSERT INTO orders (event) SELECT generate_series(1, 60)")
	require.Equal(t, "240", s.value("SELECT count(DISTINCT id) FROM orders"))
	require.Equal(t, slices.Repeat([]string{"survivor"}, shards+1), s.beneath("SELECT name FROM public.venues WHERE id = 1"))
}
