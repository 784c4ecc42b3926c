package differential

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// ORMs pair the values that an INSERT has drawn with their objects by sorting them.
func testSerialsInOrder(t *testing.T, s servers) {
	w := s.twins(t, "drawn")
	w.create(`CREATE SCHEMA drawn; CREATE TABLE rising (k int, n int, id serial);
		CREATE TABLE falling (k int, n int, id bigint GENERATED ALWAYS AS IDENTITY (INCREMENT -3), other int GENERATED ALWAYS AS IDENTITY) PARTITION BY HASH (n);
		CREATE TABLE fallen PARTITION OF falling FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE keyed (k serial, n int, id bigserial)`, "rising", "falling", "keyed")
	keys := keysApart(w.cluster)
	for table, direction := range map[string]string{"rising": "ASC", "falling": "DESC", "fallen": "DESC"} {
		words := strings.NewReplacer(" t ", " "+table+" ", "DIRECTION", direction)
		for _, r := range []request{
			{sql: "INSERT INTO t (k, n) VALUES (KA, 1), (KB, 2), (KA, 3), (KB, 4), (7, 5) RETURNING n"},
			{sql: "INSERT INTO t VALUES (KB, 1), (KA, 2), (KB, 3)", inBlock: true},
			{sql: "INSERT INTO t AS x (id, n, k) VALUES (DEFAULT, 1, KB), ((DEFAULT), 2, KA), (DEFAULT, 3, KB) ON CONFLICT DO NOTHING RETURNING n"},
			{sql: "INSERT INTO t SELECT 30 - g, g FROM generate_series(1, 20) g"},
			{sql: "INSERT INTO t SELECT * FROM unnest('{5,KB,3,KA,1}'::int[], '{1,2,3,4,5}'::int[]) RETURNING n"},
			bound("INSERT INTO t (k, n) SELECT p0::int, p1::int FROM (VALUES ($1, 3, 2), (KB, 2, 1), (KA, $2, 0)) AS v (p0, p1, place) ORDER BY place RETURNING n", "9", "1"),
		} {
			w.must(words.Replace(keys.Replace("DELETE FROM t ; INSERT INTO t (k, n) SELECT KB, 0 FROM generate_series(1, 30)")))
			r.sql = words.Replace(keys.Replace(r.sql))
			w.sameRequests(r)
			// Rows that come later, on any of its shards, come after them all.
			w.must(words.Replace(keys.Replace("INSERT INTO t (k, n) VALUES (KA, 99); INSERT INTO t (k, n) VALUES (KB, 99)")))
			w.sameInOrder(words.Replace("SELECT n FROM t ORDER BY id DIRECTION"), words.Replace("SELECT count(DISTINCT id) FROM t "))
		}
	}
	w.sameInOrder("INSERT INTO keyed (n) SELECT generate_series(1, 20)", "SELECT n FROM keyed ORDER BY id",
		"SELECT n FROM falling WHERE n < 99 ORDER BY other")
	w.same("INSERT INTO falling (k, n, other) VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3), (4, 4, 4)")
}

// One shard has drawn far more values than another, which must catch up.
func testSerialsFarApart(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must("CREATE TABLE lopsided (k int, n int, id bigserial); SELECT zoneproof.shard_table('lopsided', 'k')")
	keys := keysApart(c)
	c.must(keys.Replace("INSERT INTO lopsided VALUES (KA, 0); INSERT INTO lopsided SELECT KB, 1 FROM generate_series(1, 20000)"))
	c.must(keys.Replace("INSERT INTO lopsided VALUES (KA, 2), (KB, 3), (KA, 4); INSERT INTO lopsided VALUES (KA, 5)"))
	assert.Equal(t, [][]string{{"2"}, {"3"}, {"4"}, {"5"}}, c.must("SELECT n FROM lopsided ORDER BY id OFFSET 20001"))
	assert.Equal(t, [][]string{{"t"}}, c.must("SELECT count(DISTINCT id) = count(*) AND max(id) < 61000 FROM lopsided"))
}

func testSerialsOfCopy(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(`CREATE TABLE copied (k int, n int, note text, id serial, down bigint GENERATED ALWAYS AS IDENTITY (INCREMENT -2), twice int GENERATED ALWAYS AS (n * 2) STORED);
		SELECT zoneproof.shard_table('copied', 'k')`)
	keys := keysApart(c)
	copyIn := func(options, data string) error {
		_, err := c.conn.CopyFrom(t.Context(), strings.NewReader(data), "COPY copied (k, n, note) FROM STDIN "+options)
		return err
	}
	// rising also adds later rows, which must come after those of their shards, and empties the table.
	rising := func(rows int) {
		t.Helper()
		assert.Equal(t, [][]string{{fmt.Sprint(rows), "t"}}, c.must(`SELECT count(DISTINCT id), array_agg(n ORDER BY id) = array_agg(n ORDER BY n)
			AND array_agg(n ORDER BY down DESC) = array_agg(n ORDER BY n) FROM copied`))
		c.must(keys.Replace("INSERT INTO copied VALUES (KA, 9999); INSERT INTO copied VALUES (KB, 9999)"))
		assert.Empty(t, c.must("SELECT FROM copied a JOIN copied b USING (k) WHERE a.n = 9999 AND a.id < b.id"))
		c.must("DELETE FROM copied")
	}
	require.NoError(t, copyIn("", keys.Replace("KA\t1\t\nKA\t2\t\nKA\t3\t\nKB\t4\t\n")))
	rising(4)
	c.must("BEGIN; COMMENT ON TABLE copied IS 'in a block with DDL'")
	require.NoError(t, copyIn("(FORMAT csv, HEADER match)", keys.Replace("k,n,note\nKB,1,\nKB,2,\"a\nb\"\nKA,3,\nKB,4,")))
	c.must("COMMIT")
	rising(4)
	c.must(`CREATE TABLE accented (k int, "numéro" serial); SELECT zoneproof.shard_table('accented', 'k')`)
	_, inLatin := c.conn.CopyFrom(t.Context(), strings.NewReader(keys.Replace("k\nKA\nKB\n")), "COPY accented (k) FROM STDIN (HEADER match, ENCODING 'latin1')")
	require.NoError(t, inLatin)
	var inBinary strings.Builder
	_, err := c.conn.CopyTo(t.Context(), &inBinary, "COPY (SELECT g / 4, g, 'x'::text FROM generate_series(1, 40) g) TO STDOUT (FORMAT binary)")
	require.NoError(t, err)
	require.NoError(t, copyIn("(FORMAT binary)", inBinary.String()))
	rising(40)

	// This one streams, at first to one shard alone, while its transaction keeps all others from the table.
	var long strings.Builder
	for n := range 900 {
		key := "KA"
		if n >= 400 && n%3 == 0 {
			key = "KB"
		}
		fmt.Fprintf(&long, "%s\t%d\t%s\n", keys.Replace(key), n, strings.Repeat("x", 4000))
	}
	c.must("BEGIN; LOCK copied")
	require.NoError(t, copyIn("(HEADER)", "k\tn\tnote\n"+long.String()))
	c.must("COMMIT")
	rising(900)
	var failure *pgconn.PgError
	require.ErrorAs(t, copyIn("", long.String()+"1\t1\tx\\.y\n"), &failure)
	assert.Equal(t, "22P04: COPY copied, line 901", failure.Code+": "+failure.Where)

	// Rows that still wait for their values when the client gives up must not reach a shard, which would complain of them.
	given := io.MultiReader(strings.NewReader(long.String()), iotest.ErrReader(io.ErrClosedPipe))
	_, err = c.conn.CopyFrom(t.Context(), given, "COPY copied (k, n, note) FROM STDIN")
	require.ErrorAs(t, err, &failure)
	assert.Equal(t, "57014", failure.Code)
	assert.Empty(t, c.must("SELECT FROM copied"))

	// The router also gives each of these rows its key and its time.
	c.must(`CREATE TABLE filled (k bigserial, at timestamptz DEFAULT now(), id bigserial, n int, note text); SELECT zoneproof.shard_table('filled', 'k')`)
	inBinary.Reset()
	_, err = c.conn.CopyTo(t.Context(), &inBinary, "COPY (SELECT g, repeat(g::text, 1000) FROM generate_series(1, 900) g) TO STDOUT (FORMAT binary)")
	require.NoError(t, err)
	_, err = c.conn.CopyFrom(t.Context(), strings.NewReader(inBinary.String()), "COPY filled (n, note) FROM STDIN (FORMAT binary)")
	require.NoError(t, err)
	assert.Equal(t, [][]string{{"900", "1", "t"}}, c.must(`SELECT count(DISTINCT id), count(DISTINCT at), array_agg(n ORDER BY id) = array_agg(n ORDER BY n)
		FROM filled WHERE k = n AND note = repeat(n::text, 1000)`))
}

func testFilledInserts(t *testing.T, s servers) {
	w := s.twins(t, "filled")
	w.create(`CREATE SCHEMA filled; CREATE TYPE state AS ENUM ('free', 'sold');
		CREATE TABLE seats (n int, k bigserial PRIMARY KEY, state state, day date, made timestamptz DEFAULT now());
		CREATE TABLE posts (k bigserial PRIMARY KEY, root bigint DEFAULT currval('posts_k_seq'), body text);
		CREATE SEQUENCE free; CREATE SCHEMA filled_own;
		CREATE FUNCTION filled_own.setval(a int) RETURNS int RETURN a; CREATE FUNCTION filled_own.setval(a int, b int) RETURNS int RETURN a + b`, "seats", "posts")
	w.sameInOrder(lines(`
		INSERT INTO seats (n, state) SELECT g, 'free' FROM generate_series(1, 5) g
		INSERT INTO seats (day, n, state) SELECT '2030-01-01', *, NULL FROM unnest(ARRAY[1, 2, 3]) g
		INSERT INTO seats (n, state) SELECT DISTINCT ON (g % 2) g, 'sold' FROM generate_series(1, 5) g ORDER BY g % 2, g
		INSERT INTO seats (k, state, made) SELECT DISTINCT ON (g, (g + 1)) g, 'free', NULL FROM generate_series(101, 109) g
		INSERT INTO seats SELECT 1 UNION ALL SELECT 2
		INSERT INTO seats SELECT * FROM generate_series(1, 5)
		INSERT INTO seats SELECT * FROM unnest(ARRAY[1, 2, 3], ARRAY[201, 202, 203])
		SELECT n, k, state, day FROM seats
		SET default_transaction_read_only = on
		BEGIN READ WRITE; INSERT INTO seats (n) VALUES (1); COMMIT
		RESET default_transaction_read_only
		INSERT INTO posts (root, body) VALUES (1, 'a')
		SELECT setval('free', k) FROM seats ORDER BY k DESC LIMIT 1`)...)
	w.cluster.refused("INSERT INTO posts (body) VALUES ('a')", "SELECT setval('free', 8) AS v ORDER BY v")

	w.must("SET search_path = filled, filled_own")
	for sql, want := range map[string]string{"SELECT setval(1)": ` "1"`, "SELECT setval(1, 2)": ` "3"`} {
		if got := w.cluster.do(request{sql: sql}); got.Code != "0A000" {
			assert.Equal(t, []string{want}, got.Rows, got.err)
		}
	}
}
