package differential

import (
	"net/url"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

func TestFrameworksStatements(t *testing.T) {
	t.Parallel()
	s := startServers(t, 3)
	for name, test := range devtest.InOrder(map[string]func(*testing.T, servers){
		"batches": testBatches, "pollers": testPollers, "introspection": testIntrospection, "views": testMergedViews,
	}) {
		t.Run(name, func(t *testing.T) { test(t, s) })
	}
}

func testBatches(t *testing.T, s servers) {
	w := s.twins(t, "batches")
	w.create(`CREATE SCHEMA batches; CREATE TABLE outbox (k int, id int, note text, sent bool DEFAULT false, tags int[], PRIMARY KEY (k, id))`, "outbox")
	w.must(`INSERT INTO outbox SELECT n % 17, n, nullif('a"\,' || n, 'a"\,90') FROM generate_series(1, 200) n`)
	w.same(lines(`
		SELECT * FROM outbox WHERE NOT sent ORDER BY id LIMIT 5 FOR UPDATE SKIP LOCKED
		SELECT note AS n, id FROM outbox o WHERE id > 80 OR sent ORDER BY n DESC, 2 LIMIT 2 + 1 FOR NO KEY UPDATE OF o NOWAIT
		SELECT id FROM outbox WHERE k IN (1, 2, 3, 4) ORDER BY id FETCH FIRST ROW ONLY FOR SHARE
		SELECT id FROM outbox WHERE id < 4 ORDER BY id LIMIT ALL FOR UPDATE
		SELECT id FROM outbox WHERE id < 4 LIMIT 10 FOR UPDATE
		SELECT id FROM outbox WHERE sent LIMIT 10 FOR UPDATE
		SELECT id FROM outbox LIMIT 0 FOR UPDATE
		SELECT id FROM outbox LIMIT -1 FOR UPDATE
		SELECT count(*) FROM outbox LIMIT 1 FOR UPDATE
		DELETE FROM outbox WHERE id IN (SELECT id FROM outbox ORDER BY id LIMIT 7) RETURNING id
		DELETE FROM outbox WHERE (k, id) IN (SELECT k, id FROM outbox WHERE id > 50 ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED) RETURNING note
		DELETE FROM outbox WHERE ctid IN (SELECT ctid FROM outbox ORDER BY id DESC LIMIT 4) RETURNING id
		DELETE FROM outbox o WHERE o.ctid = ANY (ARRAY(SELECT ctid FROM outbox ORDER BY id DESC LIMIT 4)) AND id % 2 = 0 RETURNING id
		DELETE FROM outbox WHERE id IN (SELECT id FROM outbox WHERE false LIMIT 7)
		DELETE FROM outbox USING (SELECT * FROM (VALUES (1)) v) v WHERE note IN (SELECT note FROM outbox ORDER BY note NULLS FIRST LIMIT 3) RETURNING id
		UPDATE outbox SET sent = true WHERE id = (SELECT id FROM outbox WHERE NOT sent ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id
		WITH next AS (SELECT k, id FROM outbox WHERE NOT sent ORDER BY id LIMIT 9 FOR UPDATE) UPDATE outbox o SET sent = true FROM next WHERE o.k = next.k AND o.id = next.id RETURNING next.id
		UPDATE outbox SET tags = ARRAY[id % 40, NULL]
		DELETE FROM outbox WHERE (tags, id) IN (SELECT tags, id FROM outbox ORDER BY id LIMIT 2 FOR UPDATE) RETURNING id
		DELETE FROM outbox WHERE tags IN (SELECT tags FROM outbox WHERE id = 100 LIMIT 2) RETURNING id
		DELETE FROM outbox WHERE id IN (SELECT max(id) FROM outbox LIMIT 1) RETURNING id
		TABLE outbox`)...)
	w.sameRequests(bound("SELECT id FROM outbox WHERE id > $1 ORDER BY id LIMIT $2 FOR UPDATE SKIP LOCKED", "100", "3"),
		bound("UPDATE outbox SET note = $1 WHERE id IN (SELECT id FROM outbox WHERE id > $2 ORDER BY id LIMIT $3) RETURNING id, note", "x", "100", "3"))
	w.cluster.refused(lines(`
		SELECT id FROM outbox ORDER BY id LIMIT 1 OFFSET 1 FOR UPDATE
		DELETE FROM outbox o WHERE id IN (SELECT id FROM outbox WHERE note = o.note LIMIT 1)
		DELETE FROM outbox WHERE tags IN (SELECT tags FROM outbox ORDER BY id LIMIT 2 FOR UPDATE)
		DELETE FROM outbox WHERE (ctid, id) IN (SELECT ctid, id FROM outbox LIMIT 1)`)...)

	// Two pollers get the rows that they would from one PostgreSQL, since neither locks any other.
	other := s.twins(t, "batches")
	const poll = "SELECT id FROM outbox ORDER BY id LIMIT 6 FOR UPDATE"
	w.each("BEGIN", poll+" SKIP LOCKED")
	other.each("BEGIN", poll+" SKIP LOCKED", "SELECT id FROM outbox FOR UPDATE SKIP LOCKED", poll+" NOWAIT", "ROLLBACK")
	w.each("COMMIT")

	left := len(w.stock.must("TABLE outbox"))
	for ; left > 0; left -= 60 {
		assert.Len(t, w.cluster.must("DELETE FROM outbox WHERE ctid IN (SELECT ctid FROM outbox LIMIT 60) RETURNING id"), min(left, 60))
	}
	assert.Empty(t, w.cluster.must("TABLE outbox"))
}

func testPollers(t *testing.T, s servers) {
	const jobs = 60
	c := connect(t, s.URL(0))
	c.must("CREATE TABLE jobs (k int PRIMARY KEY, runs int DEFAULT 0); SELECT zoneproof.shard_table('jobs', 'k')")
	c.must("INSERT INTO jobs SELECT generate_series(1, 60)")
	var all sync.WaitGroup
	taken := make([][]string, 4)
	for i, lock := range []string{"FOR UPDATE SKIP LOCKED", "FOR UPDATE SKIP LOCKED", "FOR UPDATE SKIP LOCKED", "FOR UPDATE"} {
		worker := connect(t, s.URL(0))
		all.Go(func() {
			for more := true; more; {
				got := worker.do(request{sql: "UPDATE jobs SET runs = runs + 1 WHERE k IN (SELECT k FROM jobs WHERE runs = 0 ORDER BY k LIMIT 4 " + lock + ") RETURNING k"})
				taken[i], more = append(taken[i], got.Rows...), assert.Nil(t, got.err) && len(got.Rows) > 0
			}
		})
	}
	all.Wait()
	assert.Len(t, slices.Concat(taken...), jobs)
	require.Len(t, c.must("SELECT FROM jobs WHERE runs = 1"), jobs)
}

// Tools that dump or compare a schema must find only what the user has made.
func testIntrospection(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE priced (k int PRIMARY KEY, cents int CHECK (cents > 0)); CREATE TABLE plain (n int)", "priced")
	w.same("SELECT relname, conname, pg_get_constraintdef(c.oid) FROM pg_constraint c JOIN pg_class t ON t.oid = conrelid WHERE contype = 'c' AND relname IN ('priced', 'plain')",
		"SELECT constraint_name FROM information_schema.table_constraints JOIN pg_constraint ON conname = constraint_name AND contype = 'c' WHERE table_name = 'priced'",
		"SELECT nspname FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'")
	for _, sql := range []string{
		"SELECT r.conname, pg_catalog.pg_get_constraintdef(r.oid, true) FROM pg_catalog.pg_constraint r WHERE conrelid = 'plain'::regclass", // psql's
		"SELECT tableoid FROM pg_constraint WHERE conrelid = 'plain'::regclass",
		"SELECT FROM pg_constraint WHERE conrelid = 'plain'::regclass AND conname = 'zoneproof_guard'",
	} {
		assert.Len(t, w.cluster.must(sql), 1, sql)
	}
}

func testMergedViews(t *testing.T, s servers) {
	w := s.twins(t, "viewed")
	w.create(`CREATE SCHEMA viewed; CREATE TABLE sales (k int, id int, buyer int, cents int)`, "sales")
	w.must(`INSERT INTO sales SELECT n % 7, n, n % 5, n * 3 FROM generate_series(1, 50) n;
		CREATE VIEW large AS SELECT * FROM sales WHERE cents > 30;
		CREATE VIEW spent (who, total) AS SELECT buyer, sum(cents) FROM large GROUP BY 1;
		CREATE VIEW best AS SELECT * FROM spent ORDER BY total DESC LIMIT 2;
		CREATE VIEW buyers AS SELECT DISTINCT buyer FROM sales`)
	w.same(lines(`
		SELECT buyer, sum(cents) FROM large GROUP BY 1 ORDER BY 1
		TABLE spent
		SELECT b.n, total FROM viewed.best b (n) ORDER BY 1
		SELECT viewed.spent.total FROM viewed.spent WHERE who = 3
		SELECT id, total FROM sales JOIN spent ON who = buyer WHERE k = 3
		SELECT count(*) FROM buyers
		WITH spent AS (SELECT count(*) FROM sales) SELECT * FROM spent`)...)

	w.rolledBack("DELETE FROM sales WHERE EXISTS (SELECT FROM sales WHERE cents = 3 LIMIT 1)")

	// Another role has the view's privileges, which its query alone would not give.
	w.cluster.must("CREATE ROLE viewer LOGIN PASSWORD 'secret'; GRANT USAGE ON SCHEMA viewed TO viewer; GRANT SELECT ON ALL TABLES IN SCHEMA viewed TO viewer")
	viewer, err := url.Parse(s.URL(0))
	require.NoError(t, err)
	viewer.User = url.UserPassword("viewer", "secret")
	connect(t, viewer.String()).refused("TABLE viewed.spent")
}
