package differential

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/lab/dev/devtest"
)

// fillEvents gives both servers a table with so many rows. A key has a hundred of them.
func (w twins) fillEvents(rows int) {
	w.create(`CREATE TABLE events (k bigint, id int, at timestamptz, kind int, visitor int,
		amount numeric(10, 2), name text, title text COLLATE "und-x-icu", PRIMARY KEY (k, id)); CREATE INDEX ON events (at, id)`, "events")
	w.must(fmt.Sprintf(`INSERT INTO events SELECT n / 100, n, timestamptz '2020-01-01Z' + n::int8 * 7919 %% 1000003 * interval '1 s', nullif(n %% 11, 0),
		n::int8 * 31 %% (%d / 2), n %% 997 * 0.25, md5(n::text), translate(md5(n::text), 'ace', 'ÄCé') FROM generate_series(1, %[1]d) n`, rows))
	w.must("VACUUM ANALYZE events")
}

func TestManyRows(t *testing.T) {
	t.Parallel()
	s := startServers(t, 3)
	s.twins(t, "public").fillEvents(30_000)
	for name, test := range devtest.InOrder(map[string]func(*testing.T, servers){
		"answers": testLargeAnswers, "bounds": testBounds, "routes": testRoutes, "portals": testPortals,
		"early binds": testEarlyBinds, "changes after a bind": testChangesAfterABind, "cancel": testCancel, "crowd": testCrowd,
		"changes to a bound batch": testChangesToABoundBatch, "correlated subqueries": testCorrelatedSubqueries, "anchored tables": testAnchoredTables,
		"DDL after a bind": testDDLAfterABind,
	}) {
		t.Run(name, func(t *testing.T) { test(t, s) })
	}
}

// Each of these takes many pages of each shard, or many parts of its groups.
func testLargeAnswers(t *testing.T, s servers) {
	w := s.twins(t, "public")
	const wide = "events, LATERAL (SELECT repeat(name, 10) AS long) l"
	queries := []string{
		"SELECT * FROM events ORDER BY k DESC, id", "SELECT id FROM events ORDER BY title DESC", "SELECT id FROM events ORDER BY kind NULLS FIRST, name",
		"SELECT id FROM events ORDER BY amount, at DESC LIMIT 5000 OFFSET 20000", "SELECT DISTINCT visitor FROM events",
		"SELECT DISTINCT ON (left(title, 3)) id FROM events ORDER BY left(title, 3), at", "SELECT kind FROM events ORDER BY kind FETCH FIRST 3000 ROWS WITH TIES",
		"SELECT count(*) FROM (SELECT FROM events LIMIT 20000 OFFSET 15000) s", "SELECT count(DISTINCT visitor), count(DISTINCT k), avg(amount) FROM events",
		"SELECT min(long) < 'a', count(*), sum(amount) FROM " + wide + " GROUP BY visitor HAVING max(kind) > 2",
		"SELECT visitor, left(max(long), 9) FROM " + wide + " GROUP BY 1 ORDER BY 1 DESC OFFSET 100",
		"SELECT left(title, 4), left(max(long), 9) FROM " + wide + " GROUP BY 1 ORDER BY 2, 1 LIMIT 9000",
		"SELECT DISTINCT count(*), left(max(long), 1) FROM " + wide + " GROUP BY visitor", "SELECT kind, count(DISTINCT long) FROM " + wide + " GROUP BY 1",
	}
	w.same(queries...)
	w.same("SELECT count(*), count(DISTINCT repeat(md5((id % 27000)::text), 60)), count(kind) FROM events", // more than can be gathered
		"SELECT count(DISTINCT kind), count(*) FROM events WHERE id < 0")
	w.cluster.must("SET zoneproof.read_from = 'replica'; SET zoneproof.token = '" + s.token(t) + "'")
	w.same(queries[1], queries[8], queries[10])
}

// token covers every write so far.
func (s servers) token(t *testing.T) string {
	c := connect(t, s.URL(0))
	c.must("UPDATE events SET kind = kind WHERE id % 100 = 0")
	return c.must("SHOW zoneproof.token")[0][0]
}

func testBounds(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.cluster.refused("SELECT max(length(long)) OVER () FROM events, LATERAL (SELECT repeat(name, 100) AS long) l ORDER BY lag(long) OVER ()",
		"BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM events", "SELECT id FROM events ORDER BY id LIMIT 1 OFFSET 1 FOR UPDATE",
		"SELECT tableoid::regclass, count(*) FROM events GROUP BY 1", "SELECT count(*) FROM events, pg_class",
		"SET extra_float_digits = 0; SELECT id FROM events ORDER BY ARRAY[amount::float8]")
	w.same("SELECT id FROM events ORDER BY id LIMIT -1", "SELECT id FROM events ORDER BY id OFFSET -1", "SELECT nothing FROM events ORDER BY 1",
		"SELECT id FROM events ORDER BY id LIMIT 9223372036854775807 OFFSET 29990", "SELECT id FROM events ORDER BY id LIMIT NULL OFFSET 29990.4",
		"SELECT sum(1 / (id - 77)) FROM events", "SELECT count(*) FROM events WHERE id = $1", "SELECT (SELECT id FROM events)",
		"SELECT count(*), sum(id), avg(id), max(name) FROM events WHERE false", "SELECT count(*) FROM events GROUP BY ()",
		"SELECT count(*), sum(-amount), sum(id), sum(k) FROM events", "SELECT count(id), sum(amount) FROM events WHERE id = 0",
		"SELECT sum(CASE id WHEN 7 THEN 'NaN' ELSE amount END) FROM events", "SELECT sum(round(amount / 7 - 17.8, (k % 5)::int)) FROM events")
	const odd = "'{NaN,-Infinity,Infinity,0,-0,0.00001,-0.00001,1e4,-1e4,10000.5,9999,-9999.5,1,NULL}'"
	for _, name := range []string{"numeric", "real", "float8"} {
		w.same(fmt.Sprintf("SELECT id FROM events WHERE id %% 97 = 0 ORDER BY (%s::%s[])[1 + id %% 14], id", odd, name))
	}
	w.create("CREATE EXTENSION citext")
	w.same("SELECT max(translate(name, 'f', 'F')::citext), min(name), avg(kind) FROM events")
	const depth = 990
	w.same("SELECT sum(id"+strings.Repeat(" + 1", depth/2)+") FROM events WHERE id < 9",
		"SELECT "+strings.Repeat("abs(", depth)+"count(*)"+strings.Repeat(")", depth)+" FROM events")
	w.cluster.refused("SELECT sum(id" + strings.Repeat(" + 1", depth) + ") FROM events") // written out with brackets, it is twice as deep
	nested := strings.Repeat("SELECT * FROM (", depth/2) + "TABLE events" + strings.Repeat(") s LIMIT 1", depth/2)
	assert.Equal(t, "54001", w.cluster.do(request{sql: nested}).Code)
	const misspelled = "SELECT count(*) FROM events WHERE name = 'né' AND id IN (1, 200000) AND nothing"
	assert.Equal(t, w.stock.do(request{sql: misspelled}).err.Position, w.cluster.do(request{sql: misspelled}).err.Position)
}

func testRoutes(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	for sql, want := range map[string][]string{
		"SELECT * FROM events WHERE k = KB":                    {"Route: shard 1"},
		"DELETE FROM events WHERE k = ANY ('{KA,KB}')":         {"Route: shards 0, 1", "Shard 0:", "Shard 1:"},
		"SELECT k, count(*) FROM events GROUP BY k":            {"Route: all 3 shards", "Shard 2:"},
		"SELECT * FROM events WHERE k IN (KA, KB) ORDER BY at": {"Route: merged by the router", "Step 1: shards 0, 1, merged in order"},
		"SELECT count(*) FROM events":                          {"Step 1: all 3 shards", "Step 2: any shard, with the rows of step 1"},
	} {
		for _, explain := range []string{"EXPLAIN ", "EXPLAIN (ANALYZE, FORMAT 'text') "} {
			c.must("BEGIN")
			var got []string
			for _, row := range c.must(explain + keys.Replace(sql)) {
				got = append(got, row[0])
			}
			assert.Subset(t, got, want, sql)
			c.must("ROLLBACK")
		}
		for _, row := range c.must("EXPLAIN (FORMAT json) " + keys.Replace(sql)) {
			assert.Regexp(t, `^\[`, row[0])
		}
	}
	assert.Equal(t, [][]string{{"0"}, {"1"}, {"2"}}, c.must("SELECT * FROM zoneproof.shards()"))
}

// exchange sends messages and a Sync.
func (c client) exchange(messages ...pgproto3.FrontendMessage) (a answer) {
	for _, m := range append(messages, &pgproto3.Sync{}) {
		c.conn.Frontend().Send(m)
	}
	require.NoError(c.t, c.conn.Frontend().Flush())
	return c.receive()
}

func open(portal, sql string) []pgproto3.FrontendMessage {
	return []pgproto3.FrontendMessage{&pgproto3.Parse{Query: sql}, &pgproto3.Bind{DestinationPortal: portal}, &pgproto3.Execute{Portal: portal, MaxRows: 2}}
}

// Suspended portals keep their rows while the transaction does other things.
func testPortals(t *testing.T, s servers) {
	w := s.twins(t, "public")
	both := func(messages ...pgproto3.FrontendMessage) {
		assert.Equal(t, w.stock.exchange(messages...), w.cluster.exchange(messages...))
	}
	w.must("BEGIN")
	both(open("a", "SELECT id FROM events ORDER BY title")...)
	both(open("b", "SELECT visitor, count(*) FROM events GROUP BY 1 ORDER BY 1")...)
	both(open("unread", "SELECT count(*) FROM events")[:2]...)
	both(open("plain", "SELECT 1 FROM events WHERE id < 999")[:2]...)
	w.must("DELETE FROM events WHERE id % 3 = 0; SELECT count(*) FROM events")
	for _, rows := range []uint32{2000, 1, 0, 5} {
		both(&pgproto3.Execute{Portal: "a", MaxRows: rows}, &pgproto3.Execute{Portal: "b", MaxRows: rows})
	}
	both(&pgproto3.Execute{Portal: "unread"}, &pgproto3.Execute{Portal: "plain"})
	both(&pgproto3.Close{ObjectType: 'P', Name: "a"})
	both(open("a", "SELECT id FROM events ORDER BY id DESC")...)
	for _, sql := range []string{"DECLARE c CURSOR FOR SELECT id FROM events ORDER BY at", "FETCH 1 FROM c", "SAVEPOINT s", "SELECT avg(1 / (id - 7)) FROM events", "ROLLBACK TO s"} {
		assert.Equal(t, w.stock.do(request{sql: sql}).Code, w.cluster.do(request{sql: sql}).Code, sql)
	}
	w.must("ROLLBACK; BEGIN")
	for i := range 8 {
		require.Empty(t, w.cluster.exchange(open(fmt.Sprint(i), "SELECT id FROM events ORDER BY id")...).Code)
	}
	assert.Empty(t, w.cluster.exchange(&pgproto3.Close{ObjectType: 'P', Name: "1"}).Code)
	assert.Empty(t, w.cluster.exchange(open("again", "SELECT id FROM events ORDER BY id")...).Code)
	assert.Equal(t, "54000", w.cluster.exchange(open("ninth", "SELECT id FROM events ORDER BY id")...).Code)
}

// A write has the snapshot of its Execute, and a SELECT that of its Bind, even if it locks.
func testEarlyBinds(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE ranks (k bigint PRIMARY KEY, v int, tier int DEFAULT 0)", "ranks")
	w.cluster.must("SELECT zoneproof.global_index('ranks', 'tier')")
	w.must("PREPARE lowest AS SELECT k FROM ranks WHERE v < 3")
	w.must("INSERT INTO ranks SELECT k, k FROM generate_series(1, 8) k")
	both := func(sql string, messages ...pgproto3.FrontendMessage) {
		want, got := w.stock.exchange(messages...), w.cluster.exchange(messages...)
		slices.Sort(want.Rows)
		slices.Sort(got.Rows)
		assert.Equal(t, want, got, sql)
	}
	for _, sql := range lines(`
		UPDATE ranks SET v = 100 WHERE k IN (SELECT k FROM ranks ORDER BY v LIMIT 1)
		DELETE FROM ranks WHERE k IN (SELECT k FROM ranks ORDER BY v LIMIT 6) RETURNING k
		UPDATE ranks SET v = 100 WHERE k IN (SELECT k FROM ranks ORDER BY v LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING *
		INSERT INTO ranks VALUES ((SELECT count(*) + 20 FROM ranks), 0) RETURNING k
		SELECT k FROM ranks WHERE v < 3 FOR UPDATE
		SELECT k FROM ranks WHERE tier = 0 FOR UPDATE
		EXECUTE lowest
		SELECT k FROM ranks ORDER BY v LIMIT 1 FOR UPDATE`) {
		w.must("BEGIN")
		both(sql, &pgproto3.Parse{Query: sql}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Describe{ObjectType: 'P', Name: "p"})
		w.must("INSERT INTO ranks VALUES (9, 0)")
		both(sql, &pgproto3.Execute{Portal: "p"})
		w.same("TABLE ranks")
		w.must("ROLLBACK")
	}
	const first = "DELETE FROM ranks WHERE k IN (SELECT k FROM ranks ORDER BY v LIMIT 1) RETURNING k"
	both(first, &pgproto3.Parse{Query: first}, &pgproto3.Bind{DestinationPortal: "p"},
		&pgproto3.Parse{Query: "UPDATE ranks SET v = 0 WHERE k = 5"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Execute{Portal: "p"})
	w.same("TABLE ranks")
}

// A portal's names and values mean what they did at its Bind.
func testChangesAfterABind(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE visits (k bigserial, day date)", "visits")
	w.must("CREATE SCHEMA front; SET search_path = front, public; SET DateStyle = 'ISO, DMY'")
	defer w.must("DROP SCHEMA front")
	bind := func(sql string) {
		w.must("BEGIN")
		for _, c := range []client{w.stock, w.cluster} {
			require.Empty(t, c.exchange(&pgproto3.Parse{Query: sql}, &pgproto3.Bind{DestinationPortal: "p", Parameters: [][]byte{[]byte("01/02/2027")}}).Code, sql)
		}
	}
	run := &pgproto3.Execute{Portal: "p"}
	for _, sql := range lines(keysApart(w.cluster).Replace(`
		INSERT INTO visits VALUES (DEFAULT, $1)
		INSERT INTO visits VALUES (KA, $1), (KB, $1)
		UPDATE visits SET day = $1
		UPDATE visits SET day = $1 WHERE k IN (SELECT k FROM visits ORDER BY k LIMIT 1)`)) {
		for _, change := range []string{"SET DateStyle = 'ISO, MDY'", "SET LOCAL search_path = public", "CREATE TABLE front.visits (k bigserial, day date)"} {
			bind(sql)
			w.must(change)
			assert.Equal(t, "0A000", w.cluster.exchange(run).Code, "%s after %s", sql, change)
			w.must("ROLLBACK")
		}
		bind(sql)
		w.must("SET LOCAL lock_timeout = '1min'; SET LOCAL app.tenant = 'a'")
		assert.Equal(t, w.stock.exchange(run), w.cluster.exchange(run), sql)
		w.same("SELECT day FROM visits")
		w.must("ROLLBACK")
	}
	for _, command := range []string{"FETCH ALL FROM p", "CLOSE p"} {
		bind("INSERT INTO visits VALUES (3 + 4, $1) RETURNING *")
		w.same(command)
		w.must("ROLLBACK")
	}
}

func testCancel(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	for _, sql := range []string{"SELECT count(pg_sleep(60)::text) FROM events", "SELECT pg_sleep(count(*)) FROM events"} {
		done := make(chan answer)
		go func() { done <- c.do(request{sql: sql}) }()
		for canceled := false; !canceled; {
			select {
			case got := <-done:
				canceled = true
				require.Equal(t, "57014", got.Code)
			case <-time.After(200 * time.Millisecond):
				require.NoError(t, c.conn.CancelRequest(t.Context()))
			}
		}
	}
}

// More statements than a node has backends for must not wait for each other.
func testCrowd(t *testing.T, s servers) {
	var group errgroup.Group
	for range 100 {
		conn := connect(t, s.URL(0)).conn
		group.Go(func() (err error) {
			for i := 0; i < 5 && err == nil; i++ {
				_, err = conn.Exec(t.Context(), "SELECT id FROM events WHERE k < 24 ORDER BY title OFFSET 2300").ReadAll()
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func TestManyRowsThroughAFailover(t *testing.T) {
	t.Parallel()
	s, cluster := ownServers(t, 3, *icuLocale)
	w := s.twins(t, "public")
	w.fillEvents(30_000)
	w.create("CREATE TABLE tickets (k bigserial, n bigint GENERATED ALWAYS AS IDENTITY)", "tickets")
	suspended := connect(t, s.URL(0))
	suspended.must("BEGIN")
	suspended.exchange(open("a", "SELECT id FROM events ORDER BY name")...)

	// Values that were seen must never come again, even if their transaction was rolled back.
	seen := map[string]bool{}
	draw := func() {
		for range 20 {
			for _, row := range w.cluster.must("BEGIN; INSERT INTO tickets VALUES (DEFAULT), (DEFAULT), (DEFAULT) RETURNING 'k' || k, 'n' || n") {
				require.False(t, seen[row[0]] || seen[row[1]], "%v came twice", row)
				seen[row[0]], seen[row[1]] = true, true
			}
			w.cluster.must([]string{"COMMIT", "ROLLBACK"}[len(seen)/6%2])
		}
	}
	for shard := range 2 {
		draw()
		primary := s.Primary(shard)
		cluster.Kill(primary.Name)
		w.same("SELECT kind, count(*) FROM events GROUP BY 1", "SELECT id FROM events ORDER BY title LIMIT 2000")
	}
	draw()
	require.Len(t, seen, 3*20*6)
	assert.Equal(t, "40001", suspended.exchange(&pgproto3.Execute{Portal: "a"}).Code)
}
