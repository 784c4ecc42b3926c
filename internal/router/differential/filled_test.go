package differential

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// same checks that statements give the same answers on both servers, however they are sent.
func (w twins) same(sqls ...string) {
	w.cluster.t.Helper()
	for _, sql := range sqls {
		for _, r := range []request{{sql: sql}, {sql: sql, extended: true, binary: true, inBlock: true}} {
			got, want := w.cluster.do(r), w.stock.do(r)
			reason := got.err
			got.err, want.err = nil, nil
			assert.Equal(w.cluster.t, want, got, "%+v\n%v", r, reason)
		}
	}
}

// refused checks that the cluster refuses statements, and says what to do instead.
func (c client) refused(sqls ...string) {
	c.t.Helper()
	for _, sql := range sqls {
		got := c.do(request{sql: sql})
		if assert.Equal(c.t, "0A000", got.Code, "%s\n%v", sql, got.err) {
			assert.NotEmpty(c.t, got.err.Hint, sql)
		}
		c.must("ROLLBACK")
	}
}

// create makes tables on both servers, and shards those that are named by their column k.
func (w twins) create(sql string, sharded ...string) {
	w.stock.must(sql)
	for _, table := range sharded {
		sql += "; SELECT zoneproof.shard_table('" + table + "', 'k')"
	}
	w.cluster.must(sql)
}

func testComputedKeys(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE serials (k serial PRIMARY KEY, n int);
		CREATE TABLE identities (n int, k bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
		CREATE TABLE uuids (k uuid PRIMARY KEY DEFAULT gen_random_uuid(), n int);
		CREATE TABLE names (k varchar(5) PRIMARY KEY, n int)`, "serials", "identities", "uuids", "names")
	for _, table := range []string{"serials", "identities", "uuids"} {
		for _, sql := range []string{
			"INSERT INTO t (n) VALUES (1) RETURNING n", "INSERT INTO t DEFAULT VALUES", "INSERT INTO t (k, n) VALUES (DEFAULT, 2), (DEFAULT, 3), (DEFAULT, 4) RETURNING n",
			"INSERT INTO t (n) SELECT * FROM unnest('{5,6,7,8}'::int[]) RETURNING n",
			"INSERT INTO t (n) SELECT p0::int FROM (VALUES (9, 0), (10, 1), (11, 2)) AS v (p0, counter) ORDER BY counter RETURNING n",
			"INSERT INTO t (n) SELECT 1 WHERE false", "INSERT INTO t (n) VALUES (1 / 0)", "INSERT INTO t (nothing) VALUES (1)",
		} {
			w.same(strings.Replace(sql, " t ", " "+table+" ", 1))
		}
		w.same("SELECT count(*), count(DISTINCT k), sum(n) FROM " + table)
	}
	w.same("SELECT n FROM serials ORDER BY k", "SELECT n FROM identities ORDER BY k", "INSERT INTO identities VALUES (1, 1)", "INSERT INTO names (n) VALUES (1)",
		"INSERT INTO names VALUES (lower('A'), 1), ('b' || 1, 2), ((SELECT max(n)::text FROM serials), 3) ON CONFLICT DO NOTHING RETURNING *",
		"INSERT INTO serials VALUES (-5, 0), (-2 * 3, 0), (-7.4, 0), ('-8', 0) ON CONFLICT DO NOTHING RETURNING k",
		"INSERT INTO names VALUES (repeat('x', 6), 1)", "TABLE names")
	oneRow := request{sql: "INSERT INTO serials (n) VALUES ($1) RETURNING n", params: []string{"7"}, extended: true, pageRows: 5}
	assert.Equal(t, w.stock.do(oneRow).Code, w.cluster.do(oneRow).Code)

	w.same("SELECT setval('serials_k_seq', 1000)", "SELECT last_value, is_called FROM serials_k_seq",
		"SELECT pg_catalog.setval('serials_k_seq', 2000, false)", "SELECT last_value, is_called FROM serials_k_seq",
		"SELECT setval('serials_k_seq', 0)", "SELECT setval('serials_k_seq', 2147483647)", "INSERT INTO serials DEFAULT VALUES",
		"INSERT INTO serials VALUES (5000, 0) ON CONFLICT DO NOTHING",
		"SELECT setval(pg_get_serial_sequence('serials', 'k'), coalesce(max(k), 1), max(k) IS NOT NULL) AS top FROM serials",
		"INSERT INTO serials (n) VALUES (1), (2), (3) RETURNING k > 5000", "SELECT max(k) = (SELECT last_value FROM serials_k_seq) FROM serials",
		"CREATE SEQUENCE IF NOT EXISTS solo", "SELECT setval('solo', 7)", "SELECT nextval('solo')", "SELECT 1, setval('solo', 9)",
		"INSERT INTO names VALUES ('p', nextval('solo')), ('q', nextval('solo')), ('r', nextval('solo')) ON CONFLICT DO NOTHING RETURNING *")
	w.same("SELECT 1, setval('serials_k_seq', 9)")
	assert.Equal(t, [][]string{{"3"}}, w.cluster.must("SELECT count(nullif(pg_relation_size('serials'), 0)) FROM zoneproof.shards()"))

	w.cluster.must("CREATE ROLE clerk LOGIN PASSWORD 'clerk'; GRANT INSERT ON identities, serials TO clerk")
	clerk := connect(t, "postgres://clerk:clerk@"+strings.SplitN(s.URL(0), "@", 2)[1])
	clerk.must("INSERT INTO identities (n) VALUES (1)")
	for _, sql := range []string{"INSERT INTO serials (n) VALUES (1)", "SELECT setval('serials_k_seq', 1)", "SELECT zoneproof.next_identity('uuids', 'k')"} {
		assert.Equal(t, "42501", clerk.do(request{sql: sql}).Code, sql)
	}
}

func testOneTime(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE stamped (k int, at timestamptz DEFAULT now(), day timestamp(3) DEFAULT current_timestamp + '1 day');
		CREATE TABLE touched (k int, at timestamptz);
		CREATE TABLE stamped_once (k int, at timestamptz DEFAULT now());
		CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at = now(); RETURN NEW; END';
		CREATE TRIGGER touch BEFORE UPDATE ON touched FOR EACH ROW EXECUTE FUNCTION touch()`, "stamped", "touched")
	const check = "; SELECT count(*), bool_and(at = now() AND day = (now() + '1 day')::timestamp(3)) FROM stamped; DELETE FROM stamped"
	for _, sql := range []string{
		"INSERT INTO stamped VALUES (1), (2), (3), (4), (5)",
		"INSERT INTO stamped VALUES (1); INSERT INTO stamped VALUES (2, DEFAULT); INSERT INTO stamped (k) VALUES (3); INSERT INTO stamped VALUES (4)",
		"INSERT INTO stamped (k) SELECT generate_series(1, 9)", "INSERT INTO stamped SELECT * FROM generate_series(1, 9)",
		"INSERT INTO stamped VALUES (1), (2), (3); INSERT INTO stamped_once VALUES (1) RETURNING at = now()",
	} {
		assert.Equal(t, w.stock.do(request{sql: sql + check}), w.cluster.do(request{sql: sql + check}), sql)
	}

	conn := s.Connect(0)
	_, err := conn.Exec(t.Context(), "BEGIN")
	require.NoError(t, err)
	_, err = conn.CopyFrom(t.Context(), pgx.Identifier{"stamped"}, []string{"k"}, pgx.CopyFromRows([][]any{{1}, {2}, {3}, {4}}))
	require.NoError(t, err)
	for _, options := range []string{"FORMAT csv, HEADER match, DELIMITER ':'", "HEADER, DELIMITER '-'"} {
		_, err = conn.PgConn().CopyFrom(t.Context(), strings.NewReader("k\n1\n2\n3\n4\n"), "COPY stamped (k) FROM STDIN ("+options+")")
		require.NoError(t, err)
	}
	assert.Equal(t, [][]string{{"12", "1", "t"}}, client{t, conn.PgConn()}.must("SELECT count(*), count(DISTINCT day), bool_and(at = now()) FROM stamped"))
	client{t, conn.PgConn()}.must("ROLLBACK")

	w.must("INSERT INTO touched VALUES (1), (2), (3), (4), (5)")
	w.same("UPDATE touched SET k = k WHERE k = 2 RETURNING at = now()")
	const after = "UPDATE touched SET k = k WHERE k = 2; SELECT k FROM touched WHERE at = now()"
	assert.Equal(t, w.stock.do(request{sql: after}), w.cluster.do(request{sql: after}))
	w.sameInOrder("UPDATE touched SET k = k; SELECT count(*) FROM touched WHERE at = now()",
		"SELECT now() IS NULL FROM touched; UPDATE touched SET k = k WHERE k = 1 RETURNING at = now()")
	w.must("TRUNCATE stamped; INSERT INTO stamped VALUES (1), (2), (3), (4), (5)")
	w.sameInOrder("UPDATE stamped SET at = DEFAULT; SELECT count(*) FROM stamped WHERE at = now()")
	w.cluster.refused("UPDATE stamped SET day = DEFAULT")
}
