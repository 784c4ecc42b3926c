package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

func TestSequences(t *testing.T) {
	t.Parallel()
	s := startServers(t, 3)
	for name, test := range devtest.InOrder(map[string]func(*testing.T, servers){
		"serials far apart":       testSerialsFarApart,
		"serials of a COPY":       testSerialsOfCopy,
		"serials inside defaults": testSerialsInsideDefaults,
		"serials of many rows":    testSerialsOfManyRows,
		"serials after DDL":       testSerialsAfterDDL,
		"serials and markers":     testSerialsAndMarkers,
		"serials with no order":   testSerialsWithNoOrder,
		"serials that don't fit":  testSerialsThatDoNotFit,
		"serials and names":       testSerialsAndNames,
		"serials in functions":    testSerialsInFunctions,
		"serials keep level":      testSerialsKeepLevel,
		"one shard's setval":      testOneShardsSetval,
		"serials that are set":    testSerialsThatAreSet,
		"keys of a crowd":         testKeysOfACrowd,
		"serials from shard 0":    testSerialsFromShard0,
		"serials' increments":     testDeclaredIncrements,
		"serials in order":        testSerialsInOrder,
	}) {
		t.Run(name, func(t *testing.T) { test(t, s) })
	}
}

func (c client) copyIn(sql, data string) error {
	_, err := c.conn.CopyFrom(c.t.Context(), strings.NewReader(data), sql)
	return err
}

// rises checks that a table has so many rows, in which an expression rises with the column n, and empties it.
func (c client) rises(table, value string, rows int) {
	c.t.Helper()
	assert.Equal(c.t, [][]string{{fmt.Sprint(rows), "t"}},
		c.must(fmt.Sprintf("SELECT count(DISTINCT %[1]s), array_agg(n ORDER BY %[1]s) = array_agg(n ORDER BY n) FROM %[2]s", value, table)), "%s of %s", value, table)
	c.must("DELETE FROM " + table)
}

// lopsidedRows is text for the columns k, n and note, in which most rows have one key.
func lopsidedRows(keys *strings.Replacer, rows, noteBytes int) string {
	var data strings.Builder
	for n := range rows {
		fmt.Fprintf(&data, "%s\t%d\t%s\n", keys.Replace([]string{"KA", "KA", "KA", "KB"}[n%4]), n, strings.Repeat("x", noteBytes))
	}
	return data.String()
}

// requireCode returns the error's context.
func requireCode(t *testing.T, code string, err error) string {
	t.Helper()
	var failure *pgconn.PgError
	require.ErrorAs(t, err, &failure)
	require.Equal(t, code, failure.Code, failure.Message)
	return failure.Where
}

func testSerialsInsideDefaults(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE SCHEMA coded; SET search_path = coded; SET DateStyle = 'SQL, DMY'; CREATE SEQUENCE codes;
		CREATE DOMAIN code AS varchar(20); CREATE FUNCTION spell(bigint) RETURNS text IMMUTABLE RETURN 'é' || $1;
		CREATE FUNCTION vary(bigint) RETURNS text RETURN 'é' || $1; CREATE SEQUENCE home;
		CREATE DOMAIN drawn AS bigint DEFAULT nextval('codes'); CREATE DOMAIN drawn_again AS drawn; CREATE DOMAIN timed AS uuid DEFAULT uuidv7();
		CREATE FUNCTION next_code() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('coded.codes'); END $$;
		CREATE FUNCTION as_given(code bigint DEFAULT nextval('codes')) RETURNS bigint RETURN code;
		CREATE FUNCTION at_home() RETURNS bigint RETURN nextval('home');
		CREATE FUNCTION later() RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.00001); RETURN clock_timestamp(); END $$`)
	for i, test := range []struct{ column, number string }{
		{"text DEFAULT 'é' || nextval('codes')", "substr(v, 2)::int"},
		{"code DEFAULT spell(nextval('codes'))", "substr(v, 2)::int"},
		{"text DEFAULT vary(nextval('codes'))", "substr(v, 2)::int"},
		{"text DEFAULT nextval('codes') || '-' || nextval('codes')", "split_part(v, '-', 2)::int"},
		{"drawn", "v"},
		{"drawn_again", "v"},
		{"bigint DEFAULT next_code()", "v"},
		{"bigint DEFAULT as_given()", "v"},
		{"bigint DEFAULT at_home()", "v"},
		{"uuid DEFAULT uuidv7()", "v"},
		{"timed", "v"},
		{"timestamptz DEFAULT later()", "v"},
		{"numeric DEFAULT nextval('codes')", "v"},
		{"int DEFAULT -nextval('codes')", "-v"},
		{"date DEFAULT date '2030-02-13' + nextval('codes')::int", "v"},
	} {
		table := fmt.Sprint("t", i)
		c.must(fmt.Sprintf("CREATE TABLE %s (k int, n int, note text, v %s); SELECT zoneproof.shard_table('%[1]s', 'k')", table, test.column))
		for _, source := range []string{
			"VALUES (KA, 1), (KA, 2), (KA, 3), (KB, 4)", "(v, k, n) VALUES (DEFAULT, KA, 1), (DEFAULT, KA, 2), (DEFAULT, KA, 3), (DEFAULT, KB, 4)",
			"SELECT * FROM unnest('{KA,KA,KA,KB}'::int[]) WITH ORDINALITY",
		} {
			c.must("INSERT INTO " + table + " " + keys.Replace(source))
			c.rises(table, test.number, 4)
		}
		copySQL := "COPY " + table + " (k, n, note) FROM STDIN "
		require.NoError(t, c.copyIn(copySQL+"(ENCODING 'latin1')", lopsidedRows(keys, 8, 1)))
		c.rises(table, test.number, 8)
		var inBinary strings.Builder
		_, err := c.conn.CopyTo(t.Context(), &inBinary, "COPY (SELECT g / 4, g, 'x'::text FROM generate_series(1, 40) g) TO STDOUT (FORMAT binary)")
		require.NoError(t, err)
		require.NoError(t, c.copyIn(copySQL+"(FORMAT binary)", inBinary.String()))
		c.rises(table, test.number, 40)
		require.NoError(t, c.copyIn(copySQL, lopsidedRows(keys, 300, 4000)))
		c.rises(table, test.number, 300)
	}
	requireCode(t, "0A000", c.copyIn("COPY t0 (k, n, note) FROM STDIN (ENCODING 'koi8r')", lopsidedRows(keys, 8, 1)))
}

func testSerialsOfManyRows(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(`CREATE TABLE many (k int, n int, id serial, down bigint GENERATED ALWAYS AS IDENTITY (INCREMENT -2)); SELECT zoneproof.shard_table('many', 'k');
		CREATE TABLE narrow (k int, id smallserial); SELECT zoneproof.shard_table('narrow', 'k')`)
	c.must("INSERT INTO many SELECT g % 10, g FROM generate_series(1, 250001) g")
	c.must(keysApart(c).Replace("INSERT INTO many VALUES (KB, 250002)"))
	assert.Equal(t, [][]string{{"250001"}}, c.must("SELECT count(*) FROM many WHERE n <= 250001 AND id = n AND down = 1 - 2 * n"))
	assert.Equal(t, [][]string{{"t"}}, c.must("SELECT id > 250001 FROM many WHERE n = 250002"))
	c.refused("INSERT INTO narrow SELECT generate_series(1, 250001)")
	c.must("DROP TABLE many")
}

// No other backend could draw for these.
func testSerialsAfterDDL(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	const copySQL = "COPY fresh (k, n, note) FROM STDIN"
	long := lopsidedRows(keysApart(c), 900, 4000)
	for _, ddl := range []string{
		"CREATE TABLE fresh (k int, n int, note text, id serial); SELECT zoneproof.shard_table('fresh', 'k')",
		"TRUNCATE fresh RESTART IDENTITY",
		"ALTER TABLE fresh ALTER id SET DEFAULT 10 * nextval('fresh_id_seq')",
	} {
		c.must("BEGIN; " + ddl)
		require.NoError(t, c.copyIn(copySQL+" (HEADER)", "k\tn\tnote\n"+strings.TrimSuffix(long, "\n")))
		c.must("COMMIT")
		c.rises("fresh", "id", 900)
	}
	for bad, code := range map[string]string{"1\t1\tx\\.y\n": "22P04", "1\tx\tx\n": "22P02"} {
		c.must("BEGIN; TRUNCATE fresh")
		assert.Contains(t, requireCode(t, code, c.copyIn(copySQL, long+bad+long)), "COPY fresh, line 901")
		c.must("ROLLBACK")
	}
}

func testSerialsAndMarkers(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must("CREATE TABLE marked (k int, n int, note text DEFAULT 'none', id serial); SELECT zoneproof.shard_table('marked', 'k')")
	for _, options := range []string{"NULL '102', DEFAULT '105'", "FORMAT csv, DELIMITER '\t', NULL '102', FORCE_NULL *"} {
		c.must("SELECT setval('marked_id_seq', 100)")
		require.NoError(t, c.copyIn("COPY marked (k, n, note) FROM STDIN ("+options+")", lopsidedRows(keys, 8, 1)))
		c.rises("marked", "id", 8)
	}
	const copySQL = `COPY marked FROM STDIN (DEFAULT '\D')`
	require.NoError(t, c.copyIn(copySQL, keys.Replace("KA\t1\t\\D\t1\nKB\t2\t\\D\t\\D\nKB\t3\t\\D\t\\D\n")))
	c.rises("marked", "id", 3)
	requireCode(t, "0A000", c.copyIn(copySQL, keys.Replace("KA\t1\t\t\\D\nKA\t2\t\t\\D\nKB\t3\t\t\\D\n")))
	assert.Empty(t, c.must("SELECT FROM marked"))
}

// Only the shards could draw for these, each for itself.
func testSerialsWithNoOrder(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE SCHEMA unordered; SET search_path = unordered; CREATE SEQUENCE twice;
		CREATE TABLE recalled (k int, n int, note text, id serial, same int DEFAULT currval('recalled_id_seq'));
		CREATE TABLE doubled (k int, n int, note text, id text DEFAULT nextval('twice') || '-' || currval('twice'));
		CREATE TABLE triggered (k int, n int, note text, id int GENERATED ALWAYS AS IDENTITY);
		CREATE FUNCTION recall() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note = lastval(); RETURN NEW; END';
		CREATE TRIGGER recall BEFORE INSERT ON triggered FOR EACH ROW EXECUTE FUNCTION recall()`)
	for _, table := range []string{"recalled", "doubled", "triggered"} {
		c.must("SELECT zoneproof.shard_table('" + table + "', 'k')")
		copySQL := "COPY " + table + " (k, n, note) FROM STDIN"
		c.refused(keys.Replace("INSERT INTO " + table + " VALUES (KA, 1), (KA, 2), (KB, 3)"))
		oneKey := lopsidedRows(strings.NewReplacer("KA", "7", "KB", "7"), 600, 4000)
		for _, data := range []string{lopsidedRows(keys, 4, 1), oneKey + lopsidedRows(keys, 4, 1)} {
			requireCode(t, "0A000", c.copyIn(copySQL, data))
		}
		require.NoError(t, c.copyIn(copySQL, oneKey))
		c.must("INSERT INTO " + table + " VALUES (7, 1), (7, 2)")
		assert.Equal(t, [][]string{{"602"}}, c.must("SELECT count(*) FROM "+table))
	}
	c.must("DROP TRIGGER recall ON triggered")
	c.refused(keys.Replace("INSERT INTO triggered (k, id) OVERRIDING USER VALUE VALUES (KA, 1), (KA, 2), (KB, 3)"))
}

// ON_ERROR ignore covers the client's values, and no default.
func testSerialsThatDoNotFit(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	rows := lopsidedRows(keysApart(c), 8, 1)
	c.must("CREATE SCHEMA tight; SET search_path = tight; CREATE DOMAIN small AS int CHECK (VALUE < 100); CREATE SEQUENCE codes")
	const copySQL = "COPY t (k, n, note) FROM STDIN (ON_ERROR ignore)"
	for column, code := range map[string]string{
		"varchar(3) DEFAULT 'T' || nextval('codes')": "22001", "numeric(2) DEFAULT nextval('codes')": "22003", "small DEFAULT nextval('codes')": "23514",
	} {
		c.must("CREATE TABLE t (k int, n int, note text, v " + column + "); SELECT zoneproof.shard_table('t', 'k')")
		c.must("SELECT setval('codes', 20)")
		require.NoError(t, c.copyIn(copySQL, rows+"1\tbad\tx\n"))
		c.rises("t", "v", 8)
		c.must("SELECT setval('codes', 100)")
		requireCode(t, "0A000", c.copyIn(copySQL, rows))
		requireCode(t, code, c.copyIn("COPY t (k, n, note) FROM STDIN", rows))
		c.must("DROP TABLE t")
	}
	c.must("CREATE SEQUENCE keys START 100; CREATE TABLE keyed (k varchar(3) DEFAULT 'T' || nextval('keys'), n int); SELECT zoneproof.shard_table('keyed', 'k')")
	requireCode(t, "0A000", c.copyIn("COPY keyed (n) FROM STDIN (ON_ERROR ignore)", "1\n2\n"))
}

func testSerialsAndNames(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE ROLE coder LOGIN PASSWORD 'secret'; CREATE SCHEMA private; CREATE SEQUENCE private.codes;
		CREATE FUNCTION private.spell(bigint) RETURNS text IMMUTABLE RETURN 'x' || $1;
		CREATE TABLE spelled (k int, n int, note text, v text DEFAULT private.spell(nextval('private.codes')));
		CREATE TABLE joined (k int, n int, note text, v text DEFAULT 'x' || nextval('private.codes'), id serial);
		SELECT zoneproof.shard_table('spelled', 'k'); SELECT zoneproof.shard_table('joined', 'k');
		GRANT ALL ON spelled, joined, private.codes, joined_id_seq TO coder`)
	coder := connect(t, s.URL(0)+"&user=coder&password=secret")
	rows := keys.Replace(" VALUES (KA, 1), (KA, 2), (KA, 3), (KB, 4)")
	stores := func(table string) {
		coder.must("INSERT INTO " + table + rows)
		coder.rises(table, "substr(v, 2)::int", 4)
		require.NoError(t, coder.copyIn("COPY "+table+" (k, n, note) FROM STDIN", lopsidedRows(keys, 8, 1)))
		coder.rises(table, "substr(v, 2)::int", 8)
	}
	stores("joined")
	coder.refused("INSERT INTO spelled" + rows)
	c.must("GRANT USAGE ON SCHEMA private TO coder")
	stores("spelled")

	coder.must("SET quote_all_identifiers = on")
	stores("joined")
	c.must("SET quote_all_identifiers = on; SELECT setval('joined_id_seq', 500)")
}

func testSerialsInFunctions(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(`CREATE TABLE sharer (k int, id serial); SELECT zoneproof.shard_table('sharer', 'k');
		CREATE FUNCTION next_id() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('sharer_id_seq'); END $$;
		CREATE FUNCTION next_code() RETURNS text RETURN 'x' || next_id(); CREATE DOMAIN next_coded AS text DEFAULT next_code();
		CREATE FUNCTION no_number() RETURNS text RETURN 'x';
		CREATE TABLE called (k int, n int, id bigint DEFAULT next_id(), code next_coded, note text DEFAULT no_number()); SELECT zoneproof.shard_table('called', 'k')`)
	keys := keysApart(c)
	for given, left := range map[string]string{"id": "substr(code, 2)::int", "code": "id"} {
		c.must(keys.Replace("INSERT INTO called (k, n, " + given + ") VALUES (KA, 1, '1'), (KB, 2, '2'), (KB, 3, '2'), (KB, 4, '2'), (KA, 5, '2')"))
		c.rises("called", left, 5)
		c.must("INSERT INTO called (k, n, " + given + ") SELECT g, g, 1 FROM generate_series(1, 30) g")
		c.rises("called", left, 30)
	}
	c.must(keys.Replace("INSERT INTO called VALUES (KB, 1, -1, 'x'), (KA, 2, DEFAULT, 'x'), (KB, 3, DEFAULT, 'x'), (KA, 4, DEFAULT, 'x'), (KA, 5, 1e9, 'x')"))
	c.rises("called", "id", 5)
	const marking = "COPY called (k, id, code) FROM STDIN (DEFAULT 'D')"
	requireCode(t, "0A000", c.copyIn(marking, keys.Replace("KA\tD\tx\nKB\tD\tx\n")))

	c.must(keys.Replace("INSERT INTO called VALUES (KB, 1), (KB, 2); INSERT INTO called VALUES (KA, 1, 1, 'x'), (KB, 2, 2, 'x')"))
	require.NoError(t, c.copyIn("COPY called (k) FROM STDIN", keys.Replace("KB\nKB\n")))
	require.NoError(t, c.copyIn(marking, keys.Replace("KA\t1\tx\nKB\t2\tx\n")))
	c.must(keys.Replace("INSERT INTO called SELECT * FROM (VALUES (KA, 1, 1), (KB, 2, 2)) AS v"))
	c.must(keys.Replace("INSERT INTO called SELECT * FROM (VALUES (KA, 1, 1, 'x'), (KB, 2, 2, 'x')) AS v"))
	assert.Equal(t, [][]string{{"12", "6"}}, c.must("SELECT count(*), count(*) FILTER (WHERE code = 'x') FROM called"))

	t.Run("of triggers", func(t *testing.T) { testSerialsInTriggers(t, s) })
	t.Run("of values", func(t *testing.T) { testOrderedExpressions(t, s) })
	t.Run("of the clock", func(t *testing.T) { testDefaultsOfTheClock(t, s) })
}

func testOrderedExpressions(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must("CREATE TABLE valued_ids (k int, n int, id bigint, u uuid, note text); SELECT zoneproof.shard_table('valued_ids', 'k')")
	for source, columns := range map[string][]string{
		"VALUES (KA, 1, MORE), (KB, 2, MORE), (KB, 3, MORE), (KB, 4, MORE), (KA, 5, MORE)":                               {"id", "u"},
		"SELECT k, n, $1::numeric, uuidv7(), 'x' FROM unnest('{KA,KB,KB,KB,KA}'::int[]) WITH ORDINALITY AS given (k, n)": {"u"},
	} {
		for _, column := range columns {
			insert := "INSERT INTO valued_ids " + strings.ReplaceAll(keys.Replace(source), "MORE", "next_id() + $1::numeric, uuidv7(), 'x'") + " RETURNING n"
			result := c.conn.ExecParams(t.Context(), insert, [][]byte{[]byte("0.2")}, nil, nil, nil).Read()
			require.NoError(t, result.Err)
			assert.Equal(t, "[[1] [2] [3] [4] [5]]", fmt.Sprintf("%s", result.Rows))
			c.rises("valued_ids", column, 5)
		}
	}
	c.must(`ALTER TABLE valued_ids ALTER id SET DEFAULT nextval('sharer_id_seq'), ALTER u SET DEFAULT uuidv7(), ADD own bigint GENERATED BY DEFAULT AS IDENTITY`)
	for _, mixed := range [][2]string{{"u", "uuidv7()"}, {"id", "next_id()"}, {"id", "nextval('sharer_id_seq')"}, {"own", "nextval('valued_ids_own_seq')"}} {
		c.must(keys.Replace(fmt.Sprintf("INSERT INTO valued_ids (k, n, %s) VALUES (KB, 1, DEFAULT), (KA, 2, %s), (KB, 3, (DEFAULT)), (KB, 4, %[2]s)", mixed[0], mixed[1])))
		c.rises("valued_ids", mixed[0], 4)
	}
}

// The shards would have to take two hundred turns by chance.
func testDefaultsOfTheClock(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(`CREATE FUNCTION odd_text() RETURNS text RETURN CASE WHEN uuidv7() IS NULL OR random() < 0.5 THEN E'"\\''<é\n' END;
		CREATE TABLE timed_ids (k int, n int, id uuid DEFAULT uuidv7(), odd text DEFAULT odd_text(), plain uuid DEFAULT gen_random_uuid());
		SELECT zoneproof.shard_table('timed_ids', 'k')`)
	turns := keysApart(c).Replace(" SELECT CASE n % 2 WHEN 0 THEN KA ELSE KB END, n FROM generate_series(1, 200) n")
	for _, before := range []string{"INSERT INTO timed_ids", "DELETE FROM timed_ids; INSERT INTO timed_ids"} {
		c.must(before + turns)
		assert.Equal(t, [][]string{{"\"\\'<é\n", "t", "200"}}, c.must("SELECT string_agg(DISTINCT odd, ''), count(odd) < 200, count(DISTINCT plain) FROM timed_ids"))
		c.rises("timed_ids", "id", 200)
	}
	c.must("CREATE ROLE narrow LOGIN PASSWORD 'secret'; GRANT INSERT (k, n) ON timed_ids TO narrow")
	connect(t, s.URL(0)+"&user=narrow&password=secret").refused("INSERT INTO timed_ids (k, n)" + turns)
}

// Nothing can hand a trigger its value.
func testSerialsInTriggers(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE FUNCTION give_next_id() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.id := next_id(); RETURN NEW; END $$;
		CREATE TABLE given_ids (k int, n int, id bigint); SELECT zoneproof.shard_table('given_ids', 'k');
		CREATE TRIGGER give_next_id BEFORE INSERT ON given_ids FOR EACH ROW EXECUTE FUNCTION give_next_id()`)
	c.refused(keys.Replace("INSERT INTO given_ids VALUES (KA, 1), (KB, 2)"))
	requireCode(t, "0A000", c.copyIn("COPY given_ids (k) FROM STDIN", keys.Replace("KA\nKB\n")))
	for _, rows := range []string{"(KA, 1), (KA, 2), (KA, 3)", "(KB, 4)", "(KA, 5)"} {
		c.must(keys.Replace("INSERT INTO given_ids VALUES " + rows))
	}
	c.rises("given_ids", "id", 5)
	c.must("CREATE OR REPLACE TRIGGER give_next_id AFTER INSERT ON given_ids FOR EACH ROW EXECUTE FUNCTION give_next_id()")
	c.must(keys.Replace("INSERT INTO given_ids VALUES (KA, 1), (KB, 2)"))
}
