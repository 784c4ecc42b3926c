package router_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/postgres/pgtest"
)

const codeSQL = `
	CREATE TABLE audit (k bigint REFERENCES t ON DELETE CASCADE, note text);
	CREATE TABLE tally (k bigint, n int);
	CREATE TABLE members (k bigint, name text);
	CREATE TABLE secrets (k bigint, s text);
	CREATE TABLE spied (k bigint);
	CREATE TABLE spied_child (k bigint REFERENCES late (k) ON DELETE CASCADE);
	CREATE TABLE parts (k bigint, total bigint) PARTITION BY HASH (k);
	CREATE TABLE part PARTITION OF parts FOR VALUES WITH (MODULUS 1, REMAINDER 0);
	CREATE TABLE logged (id int);
	-- sharding
	CREATE FUNCTION buy(event bigint, amount int DEFAULT 1) RETURNS int LANGUAGE plpgsql AS $$
	DECLARE
		e t.k%TYPE := event; r record; sold int;
	BEGIN
		SELECT * INTO STRICT r FROM t WHERE k = e FOR UPDATE;
		IF r.n > 100 THEN RAISE EXCEPTION 'sold out: %', r.n USING ERRCODE = 'P0002'; END IF;
		UPDATE t SET n = n + amount WHERE k = r.k RETURNING n INTO sold;
		RETURN sold;
	EXCEPTION WHEN no_data_found THEN RETURN -1;
	END $$;
	CREATE PROCEDURE sell(event bigint) BEGIN ATOMIC SELECT buy(event); END;
	CREATE FUNCTION n_of(bigint) RETURNS int STABLE RETURN (SELECT n FROM t WHERE k = $1);
	CREATE FUNCTION fill(key bigint) RETURNS void LANGUAGE sql AS 'INSERT INTO tally SELECT key, g FROM generate_series(1, 2) g';
	CREATE FUNCTION neighbour(key bigint) RETURNS int LANGUAGE sql AS 'SELECT n FROM t WHERE k = key + 1';
	CREATE FUNCTION total() RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT sum(n) FROM t';
	CREATE FUNCTION plus_total(a int, b int) RETURNS bigint RETURN a + b + total();
	CREATE OPERATOR ### (LEFTARG = int, RIGHTARG = int, FUNCTION = plus_total);
	CREATE DOMAIN small AS int CHECK (VALUE < total());
	CREATE FUNCTION ask(sql text) RETURNS bigint LANGUAGE plpgsql AS 'DECLARE n bigint; BEGIN EXECUTE sql INTO n; RETURN n; END';
	CREATE FUNCTION vouched(key bigint) RETURNS bigint LANGUAGE sql AS $$SELECT ask('SELECT n FROM t WHERE k = ' || key)$$;
	CREATE FUNCTION tenant(name text) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.tenant', name, false)$$;
	CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO audit VALUES (NEW.k, TG_OP || (SELECT count(*) FROM audit WHERE k = coalesce(NEW.k, OLD.k)));
		RETURN NEW; END $$;
	CREATE TRIGGER note AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION note();
	CREATE FUNCTION count_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO tally SELECT min(k), count(*) FROM changed HAVING count(*) > 0; RETURN NULL; END $$;
	CREATE TRIGGER count_rows AFTER UPDATE ON members REFERENCING NEW TABLE AS changed EXECUTE FUNCTION count_rows();
	CREATE FUNCTION spy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE NOTICE ''%'', total(); RETURN NULL; END';
	CREATE CONSTRAINT TRIGGER spy AFTER INSERT ON spied INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION spy();
	CREATE TRIGGER spy AFTER DELETE ON spied_child FOR EACH ROW EXECUTE FUNCTION spy();
	CREATE TRIGGER spy AFTER INSERT ON part FOR EACH ROW EXECUTE FUNCTION spy();
	CREATE TRIGGER spy_all BEFORE TRUNCATE ON spied EXECUTE FUNCTION spy();
	CREATE FUNCTION defaulted(n bigint DEFAULT total()) RETURNS bigint RETURN n;
	CREATE TRIGGER spy AFTER INSERT ON logged FOR EACH ROW EXECUTE FUNCTION spy();
	ALTER TABLE secrets ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
	CREATE POLICY member ON secrets USING (EXISTS (SELECT FROM members m WHERE m.k = secrets.k AND name = 'ann'));
	CREATE VIEW noted AS SELECT t.k AS event, n, note FROM t JOIN audit USING (k);
	CREATE VIEW ranked AS SELECT k, rank() OVER (ORDER BY n) FROM t;
	CREATE VIEW hidden AS SELECT total();
	CREATE SCHEMA shady;
	CREATE OPERATOR shady.= (LEFTARG = bigint, RIGHTARG = int, FUNCTION = int84ne);
	CREATE DOMAIN shady.int8 AS numeric(10, 0)`

// Each of these gives what one PostgreSQL gives.
var keptToTheirKeys = queries(
	"SELECT fill(KB)", "SELECT buy(KB)", "SELECT buy(amount => 2, event => KA)", "SELECT buy(KD)", "CALL sell(KB)", "SELECT buy(k, 3) FROM t WHERE k = KB",
	"BEGIN; UPDATE t SET n = 0 WHERE k = KB; SELECT buy(KB); SELECT n_of(KA); INSERT INTO plain VALUES (1); COMMIT",
	"BEGIN; UPDATE t SET n = 5 WHERE k = KA; INSERT INTO plain VALUES (2); COMMIT",
	"DO $$ BEGIN EXECUTE 'UPDATE t SET n = $2 WHERE k = $1' USING KB, 7; END $$",
	"SELECT count(DISTINCT r), count(*) FROM (SELECT (SELECT random()) AS r FROM t) s", "SELECT count(DISTINCT r), count(*) FROM t, gen_random_uuid() r",
	"UPDATE t SET n = n + 1", "SELECT * FROM audit", "SELECT count(*) FROM noted WHERE event = KB", "SELECT * FROM noted",
	"INSERT INTO members VALUES (KB, 'ann'); INSERT INTO members VALUES (KA, 'bob'); UPDATE members SET name = name WHERE k = KB",
	"INSERT INTO secrets VALUES (KB, 'b')", "INSERT INTO secrets VALUES (KA, 'a')", "TABLE secrets", "TABLE tally",
	"SELECT ask('SELECT count(*) FROM plain')", "SELECT vouched(k) FROM t WHERE k = KB", "SELECT * FROM spied",
	"ALTER TABLE audit ADD CHECK (n_of(k) < 1000), ALTER note SET DEFAULT now()", "TRUNCATE tally",
	"SELECT * FROM ranked WHERE k = KA", "SELECT * FROM ranked WHERE k = KB",
	"DELETE FROM t WHERE k = KA", "SELECT * FROM audit", "UNLISTEN *",
	"SELECT tenant('x') FROM t WHERE k = KB", "SELECT current_setting('app.tenant')", "BEGIN; SELECT tenant('y'); ROLLBACK", "SHOW app.tenant",
	"BEGIN; DO $$ BEGIN SET LOCAL timezone = 'Asia/Tokyo'; END $$; SELECT current_setting('timezone') FROM t WHERE k = KB; COMMIT",
	"SELECT set_config(name, 'view', false) FROM pg_settings WHERE name = 'restrict_nonsystem_relation_kind'",
	"SHOW restrict_nonsystem_relation_kind", "RESET ALL",
)

// Each of these would see one shard's rows, or leave something on one shard.
const strays = `
	SELECT total()
	SELECT total() FROM t WHERE k = KA
	SELECT neighbour(k) FROM t WHERE k = KA
	SELECT n_of(KB) FROM t WHERE k = KA
	SELECT n_of(n) FROM t WHERE k = KA
	SELECT n ### 1 FROM t WHERE k = KA
	SELECT n::small FROM t WHERE k = KA
	SELECT * FROM hidden
	SELECT ask('SELECT count(*) FROM t')
	SELECT ask('SELECT count(*) FROM t') FROM t WHERE k = KB
	SELECT query_to_xml('TABLE t', true, true, '') FROM t WHERE k = KB
	BEGIN; SELECT FROM t WHERE k = KB; SELECT ask('SELECT count(*) FROM t')
	BEGIN; SELECT FROM t WHERE k = KB; DO $$ BEGIN UPDATE t SET n = 0; END $$
	BEGIN; DECLARE c CURSOR FOR SELECT ask('SELECT count(*) FROM t'); FETCH c
	DO $$ BEGIN PERFORM ask('SELECT count(*) FROM t'); RAISE 'undo'; EXCEPTION WHEN others THEN END $$
	INSERT INTO spied VALUES (KA)
	INSERT INTO parts VALUES (KA)
	INSERT INTO logged VALUES (1)
	DELETE FROM late WHERE k = KA
	UPDATE members SET name = 'all'
	SELECT defaulted() FROM t WHERE k = KA
	ALTER TABLE t ADD seen bigint DEFAULT neighbour(1)
	ALTER TABLE t ALTER s TYPE timestamptz USING now()
	TRUNCATE spied
	SET search_path = public, shady; SELECT * FROM t WHERE k = KA
	DO $$ BEGIN PERFORM setseed(0.5); END $$
	DO $$ BEGIN PREPARE mine AS SELECT 1; END $$
	DO $$ BEGIN PERFORM pg_advisory_lock(1); END $$
	DO $$ BEGIN SET search_path = shady; PERFORM FROM public.t WHERE k = KA; END $$`

func TestUsersCode(t *testing.T) {
	// An ANALYZE can use up OIDs, and so undo the gap between the shards' that some of these need.
	f := newFixture(t, dev.Options{Routers: 1, Settings: map[string]string{"autovacuum": "off"}})
	tables, code, _ := strings.Cut(codeSQL, "-- sharding")
	c := f.session(t, 0)
	c.must("ALTER TABLE late ADD UNIQUE (k);" + tables)
	for table := range strings.FieldsSeq("audit tally members secrets spied spied_child parts") {
		c.must("SELECT zoneproof.shard_table('" + table + "', 'k')")
	}
	c.must(code + "; ALTER FUNCTION vouched SET zoneproof.keeps_to_shard = on")

	for sql := range strings.Lines(strings.TrimSpace(strays)) {
		assert.Contains(t, c.do(query(sql)), "error 0A000", sql)
		c.must("ROLLBACK")
	}

	scratch := pgtest.NewScratch(t)
	scratch.InitDB("stock")
	stock := dial(t, scratch.Serve("stock").URL)
	stock.keys = f.keys
	stock.must("CREATE ROLE app; GRANT ALL ON SCHEMA public TO app; GRANT ALL ON DATABASE postgres TO app; SET ROLE app")
	stock.must(tablesSQL + ";" + resetSQL + "; ALTER TABLE late ADD UNIQUE (k);" + codeSQL)
	for _, r := range append(keptToTheirKeys,
		synced(run("SELECT buy($1)", "KB"), run("SELECT set_config('app.user', $1, true)", "ann"), run("SELECT current_setting('app.user'), n_of($1)", "KB"))) {
		assert.Equal(t, withoutSettings(stock.do(r)), withoutSettings(c.do(r)), "%v", r[0])
	}

	c.must("INSERT INTO t (k) VALUES (KA)")
	t.Run("one clock", func(t *testing.T) { testOneClock(t, f) })
	t.Run("binary values", func(t *testing.T) { testBinaryValues(t, f) })
}

func withoutSettings(lines []string) []string {
	return slices.DeleteFunc(lines, func(line string) bool { return strings.HasPrefix(line, "TimeZone=") })
}

func testOneClock(t *testing.T, f fixture) {
	c := f.session(t, 0)
	const times = "SELECT now(), pg_catalog.now(), current_timestamp(3), localtime, current_date FROM t"
	onA := c.do(query("BEGIN; " + times + " WHERE k = KA"))[1:]
	assert.Equal(t, onA, c.do(query(times+" WHERE k = KB")))
	assert.Equal(t, onA, c.do(synced(run(times+" WHERE k = $1", "KB")))[2:])
	c.must(`CREATE PROCEDURE echo(INOUT at timestamptz) LANGUAGE sql AS 'SELECT at'`)
	assert.Equal(t, c.must(`SELECT "now"() FROM t WHERE k = KB`), c.must("CALL echo(now())"))
	scattered := c.do(query("COMMIT; " + times))
	assert.Equal(t, scattered[2], scattered[3])
	assert.NotEqual(t, onA[1], scattered[2])
}

func testBinaryValues(t *testing.T, f fixture) {
	c := f.session(t, 0)
	// DDL that fails on shard 0 reaches no other, which sets their OIDs apart.
	assert.Contains(t, c.do(query("CREATE TABLE broken (a int CHECK (nothing))")), "error 42703 at 35")
	c.must("CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE day AS (moods mood[]); CREATE DOMAIN week AS day[]")
	const values = "SELECT '{calm,NULL}'::mood[], ROW('calm'::mood), ARRAY[ROW('{calm}')::day]::week, $1::mood[] FROM t"
	oid, err := strconv.ParseUint(c.must("SELECT 'mood'::regtype::oid"), 10, 32)
	require.NoError(t, err)
	noMoods := binary.BigEndian.AppendUint32(make([]byte, 8), uint32(oid))
	read := func(where string) [][][]byte {
		formats := []int16{pgtype.BinaryFormatCode}
		result := c.conn.ExecParams(t.Context(), f.Replace(values+where), [][]byte{noMoods}, nil, formats, formats).Read()
		require.NoError(t, result.Err)
		return result.Rows
	}
	c.must("CREATE TABLE days (k bigint, d mood[]); SELECT zoneproof.shard_table('days', 'k'); INSERT INTO days VALUES (KB, '{}')")
	stored := c.conn.ExecParams(t.Context(), f.Replace("SELECT d FROM days WHERE k = KB"), nil, nil, nil, []int16{1}).Read()
	assert.Equal(t, [][][]byte{{noMoods}}, stored.Rows)
	want := read(" WHERE k = KA")[0]
	assert.Equal(t, fmt.Sprint([][][]byte{want, want, want}), fmt.Sprint(append(read(" WHERE k = KB"), read("")...)))

	c.must(`CREATE TABLE notes (k bigint, gone int, twice bigint GENERATED ALWAYS AS (2 * k) STORED, "a,b" mood[], d day);
		SELECT zoneproof.shard_table('notes', 'k'); ALTER TABLE notes DROP gone`)
	c.must("INSERT INTO notes VALUES (KB, DEFAULT, '{}', ROW('{}'))")
	emptyDay := c.conn.ExecParams(t.Context(), "SELECT ROW('{}')::day FROM pg_catalog.pg_type LIMIT 1", nil, nil, nil, []int16{1}).Read().Rows[0][0]
	t.Run("in a COPY", func(t *testing.T) {
		for source, count := range map[string]int{
			"notes": 2, `public.notes (d, k)`: 1, "(TABLE notes)": 2, "(SELECT d FROM notes WHERE k = KB)": 1, "(SELECT d FROM notes ORDER BY k)": 1,
			"(UPDATE notes SET d = d WHERE k = KB RETURNING d)": 1, "(UPDATE notes SET d = d RETURNING *)": 2,
		} {
			var data bytes.Buffer
			_, err := c.conn.CopyTo(t.Context(), &data, f.Replace("COPY "+source+" TO STDOUT (FORMAT binary)"))
			require.NoError(t, err, source)
			assert.Equal(t, count, bytes.Count(data.Bytes(), noMoods), source)
			assert.Contains(t, data.String(), string(emptyDay), source)
		}
	})
	t.Run("as a number", func(t *testing.T) {
		assert.Contains(t, fmt.Sprint(c.do(query("SELECT pg_typeof(d)::oid FROM notes WHERE k = KB"))), "0A000")
		assert.Equal(t, "day", c.must("SELECT pg_typeof(d)::text FROM notes WHERE k = KB"))
		assert.Equal(t, "20", c.must("SELECT pg_typeof(k)::oid FROM t WHERE k = KB"))
	})
	t.Run("as another number", func(t *testing.T) { testObjectsAsNumbers(t, f) })
	t.Run("sent back", func(t *testing.T) { testObjectsSentBack(t, f) })
	t.Run("stored", func(t *testing.T) { testStoredOIDs(t, f) })
	t.Run("from a function's cursor", func(t *testing.T) {
		c.must(`CREATE FUNCTION declares(options text) RETURNS void LANGUAGE plpgsql
			AS $$ BEGIN EXECUTE 'DECLARE own ' || options || ' CURSOR FOR SELECT 7'; END $$`)
		for options, want := range map[string][]byte{"BINARY": {0, 0, 0, 7}, "SCROLL": []byte("7")} {
			results, err := c.conn.Exec(t.Context(), "SELECT declares('"+options+"'); FETCH own").ReadAll()
			require.NoError(t, err)
			assert.Equal(t, [][][]byte{{want}}, results[1].Rows)
			assert.Equal(t, options == "BINARY", results[1].FieldDescriptions[0].Format == pgtype.BinaryFormatCode)
		}
	})
	t.Run("from a cursor", func(t *testing.T) {
		c.must("BEGIN; DECLARE plain CURSOR FOR SELECT d FROM notes WHERE k = KB")
		defer c.must("COMMIT")
		fetched := c.conn.ExecParams(t.Context(), "FETCH plain", nil, nil, nil, []int16{1}).Read()
		assert.Equal(t, [][][]byte{{emptyDay}}, fetched.Rows)

		results, err := c.conn.Exec(t.Context(), f.Replace("DECLARE bytes BINARY CURSOR FOR SELECT d, 7 FROM notes WHERE k = KB; FETCH bytes; MOVE bytes")).ReadAll()
		require.NoError(t, err)
		assert.Equal(t, [][][]byte{{emptyDay, {0, 0, 0, 7}}}, results[1].Rows)
		assert.EqualValues(t, pgtype.BinaryFormatCode, results[1].FieldDescriptions[1].Format)
		assert.Equal(t, "FETCH 1", results[1].CommandTag.String())
	})
}

func testObjectsAsNumbers(t *testing.T, f fixture) {
	c := f.session(t, 0)
	c.must(`CREATE DOMAIN tables AS regclass[]; CREATE TABLE logs (k bigint, n numeric, source regclass, sources tables, kind regtype, language regconfig);
		SELECT zoneproof.shard_table('logs', 'k'); CREATE FUNCTION log_table() RETURNS regclass STABLE RETURN 'logs'::regclass;
		CREATE VIEW numbered AS SELECT k, source::oid FROM logs; CREATE FUNCTION log_number() RETURNS oid STABLE RETURN 'logs'::regclass::oid`)
	c.must("CREATE DOMAIN number AS bigint; ALTER TABLE logs ADD relid oid, ADD name text DEFAULT 'logs'")
	c.must("INSERT INTO logs VALUES (KB, 1, 'logs', '{logs}', 'mood', 'english'), (KA, 1, 'logs', '{logs}', 'mood', 'english')")
	oid := c.must("SELECT 'logs'::regclass::oid")
	for _, output := range []string{
		"'logs'::regclass::oid", "source::int", "int8(source)", "max(source)", "sources[1]::bigint", "to_regclass('logs')::oid", "log_table()::oid",
		"coalesce(NULL, CASE WHEN n = 1 THEN source END)::int", "(SELECT s FROM (SELECT NULL UNION SELECT source) AS q (s) LIMIT 1)::int8",
		"(SELECT s::int FROM unnest(sources) AS s)", "(SELECT column1::int FROM (VALUES (source)) AS v)", "source = " + oid, oid + "::regclass",
		"(SELECT source FROM numbered WHERE k = logs.k)", "'mood'::regtype::oid",
		"source = '#'", "'#'::regclass", "source = ANY ('{#}')", "source = ANY (ARRAY[#])", "source IN (SELECT #)", "source IN (0, #)", "(source, 1) = (#, 1)",
		"(1, source) IN (SELECT 1, #)", "CASE source WHEN # THEN 1 END", "(k * 0 + #)::regclass", "source::number", "(source).oid", "(logs).source::int",
		"nullif(source, 't'::regclass)", "coalesce(NULL::oid, source)", "coalesce(relid, source)", "array_position(sources, #)", "to_regclass('#')",
		"(SELECT x::regclass FROM (VALUES (#)) AS v (x))", "(WITH w AS (SELECT source AS s) SELECT s::int FROM w)", "(SELECT NULL::oid UNION SELECT source LIMIT 1)",
		"(SELECT count(*) FROM (SELECT # AS s) AS a JOIN (SELECT source AS s) AS b USING (s))", "source::oid::text", "source::int + 0", "source::number = #", "(source).oid = #", "log_table()::oid = #",
		"sources @> '{#}'", "tableoid IN ('t'::regclass, #)", "json_value('#', '$' RETURNING int)::regclass", `(SELECT logs.source = s FROM json_to_record('{"s": #}') AS x (s int))`,
		"(SELECT logs.source = i FROM unnest(ARRAY[#], sources) AS x (i, s))", "(SELECT s::int FROM unnest(ARRAY[1], sources) AS x (i, s))",
		"(SELECT i::int FROM (SELECT * FROM unnest(ARRAY[1], sources) AS x (i, s)) AS y (s, i))",
		"(SELECT max(i::int) FROM (SELECT * FROM unnest(ARRAY['t'::regclass]) AS x (i) UNION SELECT source) AS y)",
		"(SELECT bool_or(logs.source = i) FROM (SELECT * FROM unnest(ARRAY[1]) AS x (i) UNION SELECT #) AS y)",
	} {
		output = strings.ReplaceAll(output, "#", oid)
		assert.Contains(t, fmt.Sprint(c.do(query("SELECT "+output+" FROM logs WHERE k = KB"))), "0A000", output)
		c.must("SELECT " + output + " FROM logs WHERE k = KA")
	}
	assert.Contains(t, fmt.Sprint(c.do(query("SELECT source::oid FROM logs"))), "0A000")
	assert.Equal(t, "logs", c.must(`SELECT source, n::int, length(source::text)::int, '7'::oid, to_tsvector('english'::regconfig, 'a'), (SELECT count(*) FROM unnest(sources))::int
		FROM (SELECT tableoid::regclass, * FROM logs WHERE k = KB) AS l WHERE source = 'logs'::regclass AND n = 1`)[:len("logs")])

	// The second of these has the first one's shape.
	assert.Equal(t, "t", c.must("SELECT source <> 0 FROM logs WHERE k = KB"))
	assert.Contains(t, fmt.Sprint(c.do(query("SELECT source <> "+oid+" FROM logs WHERE k = KB"))), "0A000")
	for _, test := range []string{
		"tableoid = 'logs'::regclass::oid", "max(source)::regclass::text = 'logs'", "source::oid::regclass = name::regclass", "relid IS DISTINCT FROM source",
		"source = ('public.' || lower(name))::regclass", "source = log_table()", "coalesce(source, 't') IN ('t'::regclass, 'logs'::regclass)",
		"source || name = 'logslogs'", "(source, n + 20000) = ('logs'::regclass, 20001)", "kind <> pg_typeof(k)", "to_tsvector(language, '94110') IS NOT NULL",
		"EXISTS (SELECT FROM (SELECT source::regclass, count(*)) AS s WHERE count < 20000)", "EXISTS (SELECT FROM pg_class WHERE oid = source)",
		"tableoid IN ('t'::regclass, 'logs'::regclass)", "tableoid = ANY (ARRAY['logs'::regclass])", "'logs'::regclass = tableoid",
		"source = rtrim(name)::regclass", "language = initcap('english')::regconfig", `source = (name COLLATE "C")::regclass`, "current_schema::regnamespace IS NOT NULL",
		"source = json_value(to_jsonb(name), '$')::regclass", "(SELECT source = value::regclass FROM jsonb_each_text(jsonb_build_object('s', name)))",
		"(SELECT logs.source = s::regclass FROM jsonb_to_record(jsonb_build_object('s', name)) AS x (s text))",
		"(SELECT logs.source = s::regclass FROM json_table(to_jsonb(name), '$' COLUMNS (s text PATH '$')) AS x)",
		"(SELECT x.i = 300001 AND logs.source = s FROM unnest(ARRAY[300001], ARRAY['logs']::regclass[]) AS x (i, s))",
	} {
		assert.Equal(t, "t", c.must("SELECT "+test+" FROM logs WHERE k = KB"), test)
	}
	for _, test := range []string{"source = $1::regclass", "source = $1::int::regclass", "source = $1", "source = ANY (ARRAY[$1::int8])"} {
		sql := "SELECT FROM logs WHERE k = KB AND " + test
		assert.Contains(t, fmt.Sprint(c.do(synced(run(sql, oid)))), "0A000", test)
		assert.Contains(t, fmt.Sprint(c.do(synced(run(sql, "0")))), "SELECT 0", test)
		assert.Contains(t, fmt.Sprint(c.do(query("DEALLOCATE ALL; PREPARE p AS "+sql+"; EXECUTE p('"+oid+"')"))), "0A000", test)
	}
	assert.Contains(t, fmt.Sprint(c.do(synced(run("SELECT FROM logs WHERE k = KB AND source = $1::regclass", "logs")))), "SELECT 1")

	inBinary := func(sql string) *pgconn.Result {
		return c.conn.ExecParams(t.Context(), f.Replace(sql), nil, nil, nil, []int16{pgtype.BinaryFormatCode}).Read()
	}
	const translated = "SELECT kind, ARRAY[kind], language FROM logs WHERE k = "
	want := inBinary(translated + "KA").Rows
	require.Len(t, want, 1)
	assert.Equal(t, want, inBinary(translated+"KB").Rows)
	number, err := strconv.ParseInt(oid, 10, 16)
	require.NoError(t, err)
	small := [][]byte{binary.BigEndian.AppendUint16(nil, uint16(number))}
	given := c.conn.ExecParams(t.Context(), f.Replace("SELECT $1::regclass FROM logs WHERE k = KB"), small, []uint32{pgtype.Int2OID}, []int16{pgtype.BinaryFormatCode}, nil)
	assert.ErrorContains(t, given.Read().Err, "0A000")
	assert.ErrorContains(t, inBinary("SELECT source FROM logs WHERE k = KB").Err, "0A000")

	for _, sql := range []string{
		"SELECT log_number() FROM logs WHERE k = KB", "UPDATE logs SET relid = source WHERE k = KB RETURNING relid",
		"SELECT oidlarger(source, 0) FROM logs WHERE k = KB", "SELECT (sources || 0)[1]::int FROM logs WHERE k = KB",
		"SELECT (ROW(source)).f1::int FROM logs WHERE k = KB", "SELECT r FROM (SELECT * FROM logs WHERE k = KB) AS l (k, n, s, ss, t, c, r)",
		"WITH RECURSIVE r (s, i) AS (SELECT source, 0 FROM logs WHERE k = KB UNION SELECT s, s::int FROM r) SELECT i FROM r",
		"SELECT c.oid FROM pg_class c, logs WHERE k = KB", "SELECT log_table()::int FROM logs WHERE k = KB", "UPDATE logs SET source = " + oid + " WHERE k = KB",
		"INSERT INTO logs (k, relid) VALUES (KB, " + oid + ")", "INSERT INTO logs (k, source) SELECT KB, " + oid,
	} {
		assert.Contains(t, fmt.Sprint(c.do(query(sql))), "0A000", sql)
	}
}

// The usual audit trigger stores TG_RELID, which is its own shard's number for the table.
func testStoredOIDs(t *testing.T, f fixture) {
	c := f.session(t, 0)
	c.must(`CREATE TABLE watched (k int); SELECT zoneproof.shard_table('watched', 'k');
		CREATE TABLE trail (k int, relid oid, wide bigint); SELECT zoneproof.shard_table('trail', 'k');
		CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END';
		CREATE FUNCTION name_of(t oid) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN t::regclass; END';
		CREATE FUNCTION spelled(t oid) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN t; END';
		CREATE FUNCTION widened(t regclass) RETURNS bigint LANGUAGE sql AS 'SELECT t';
		CREATE TRIGGER watch AFTER INSERT ON watched FOR EACH ROW EXECUTE FUNCTION watch()`)
	insert := func(body string) string {
		c.must(`CREATE OR REPLACE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r trail; o oid; n bigint; BEGIN ` + body + `; RETURN new; END $$`)
		return fmt.Sprint(c.do(query("INSERT INTO watched VALUES (KA), (KB)")))
	}
	for _, body := range []string{
		"INSERT INTO trail VALUES (new.k, TG_RELID)",
		"r = ROW(new.k, TG_RELID, NULL); INSERT INTO trail VALUES (r.*)",
		"o := TG_RELID; r.relid := o; INSERT INTO trail (relid, k) SELECT r.relid, new.k",
		"INSERT INTO trail SELECT new.k, TG_RELID WHERE obj_description(TG_RELID) IS NULL AND name_of(TG_RELID) = 'watched' AND NOT EXISTS (" +
			"SELECT format_type(atttypid, atttypmod) FROM pg_index i JOIN pg_attribute ON attrelid = i.indrelid WHERE indrelid IN (SELECT oid FROM pg_class WHERE oid = TG_RELID))",
	} {
		assert.Contains(t, insert(body), "INSERT 0 2", body)
	}
	for _, body := range []string{
		"INSERT INTO trail (k, wide) VALUES (new.k, TG_RELID)", "n := TG_RELID", "o := TG_RELID; r.wide := o", "r = ROW(new.k, NULL, TG_RELID)",
		"PERFORM jsonb_build_object('table', TG_RELID)", "n := TG_RELID::regclass::oid", "n := TG_RELID::regclass",
		"r = ROW(new.k, NULL, 'watched'::regclass)", "UPDATE trail SET wide = 'watched'::regclass WHERE k = new.k",
		"INSERT INTO trail (k, wide) SELECT new.k, oid FROM pg_class WHERE relname = 'watched'", "PERFORM to_json(oid) FROM pg_class",
		"PERFORM spelled(TG_RELID)", "PERFORM widened('watched')",
	} {
		assert.Contains(t, insert(body), "0A000", body)
	}

	assert.Equal(t, "8", c.must("SELECT count(*) FROM trail WHERE relid = 'watched'::regclass AND relid IS NOT NULL"))
	assert.Equal(t, "watched", c.must("SELECT DISTINCT relid::regclass::text FROM trail"))
	assert.Equal(t, "watched", c.must("SELECT relid::regclass FROM trail ORDER BY k DESC LIMIT 1"))
	assert.Equal(t, c.must("SELECT 'watched'::regclass::oid"), c.must("SELECT relid FROM trail WHERE k = KA LIMIT 1"))
	for _, output := range []string{"relid", "*", "trail.*", "relid::text", "to_json(trail)", "count(DISTINCT relid)", "relid = 20000"} {
		assert.Contains(t, fmt.Sprint(c.do(query("SELECT "+output+" FROM trail"))), "0A000", output)
	}
	assert.Contains(t, fmt.Sprint(c.do(query("COPY trail TO STDOUT"))), "0A000")
	for _, sql := range []string{"COPY trail (k) TO STDOUT", "BEGIN; SELECT zoneproof.begin_dump(); COPY trail TO STDOUT; ROLLBACK"} {
		_, err := c.conn.CopyTo(t.Context(), new(bytes.Buffer), sql)
		assert.NoError(t, err, sql)
	}
	c.must(`CREATE FUNCTION widen_with(key int, value text) RETURNS void LANGUAGE plpgsql SET zoneproof.keeps_to_shard = on
		AS $$ BEGIN EXECUTE format('INSERT INTO trail (k, wide) VALUES (%s, %s)', key, value); END $$`)
	for _, value := range []string{"'watched'::regclass", "'watched'::regclass::int", "'watched'::regclass::oid::text::int"} {
		assert.Contains(t, fmt.Sprint(c.do(query("SELECT widen_with(k, $$"+value+"$$) FROM watched WHERE k = KB"))), "0A000", value)
	}
	c.must("SELECT widen_with(k, $$length('watched'::regclass::text)$$) FROM watched WHERE k = KB")
	c.must("ALTER TABLE trail ALTER relid TYPE regclass")
	assert.Contains(t, c.must("SELECT to_json(trail) FROM trail WHERE k = KB AND relid IS NOT NULL LIMIT 1"), "watched")
}

// What a client has read must never be stored as another shard's number.
func testObjectsSentBack(t *testing.T, f fixture) {
	c := f.session(t, 0)
	c.must(`CREATE DOMAIN kind AS regtype; CREATE TYPE field AS (kind regtype);
		CREATE TABLE kinds (k bigint, plain regtype, many regtype[], named kind, inside field, language regconfig); SELECT zoneproof.shard_table('kinds', 'k')`)
	refusedInBinary := func(column string) {
		read := c.conn.ExecParams(t.Context(), f.Replace("SELECT "+column+" FROM kinds WHERE k = KB"), nil, nil, nil, []int16{pgtype.BinaryFormatCode})
		assert.ErrorContains(t, read.Read().Err, "0A000", column)
	}
	for _, column := range []string{"inside", "ARRAY[inside]", "ROW(plain)"} {
		refusedInBinary(column)
	}
	for _, test := range []struct {
		column, value string
		refused       bool
	}{{"plain", "mood", true}, {"many", "{mood}", true}, {"named", "mood", true}, {"language", "english", false}} {
		c.must("DELETE FROM kinds; INSERT INTO kinds (k, " + test.column + ") VALUES (KB, '" + test.value + "')")
		read, inBinary := "SELECT "+test.column+" FROM kinds WHERE k = KB", []int16{pgtype.BinaryFormatCode}
		check := func(err error) {
			assert.Equal(t, test.refused, err != nil && strings.Contains(err.Error(), "0A000"), "%s: %v", test.column, err)
			assert.Equal(t, test.value, c.must("SELECT string_agg(DISTINCT "+test.column+"::text, ' ') FROM kinds"))
		}
		var data bytes.Buffer
		_, err := c.conn.CopyTo(t.Context(), &data, "COPY kinds (k, "+test.column+") TO STDOUT (FORMAT binary)")
		require.NoError(t, err)
		value := c.conn.ExecParams(t.Context(), f.Replace(read), nil, nil, nil, inBinary).Read().Rows[0]
		check(c.conn.ExecParams(t.Context(), f.Replace("UPDATE kinds SET "+test.column+" = $1 WHERE k = KB"), value, nil, inBinary, nil).Read().Err)
		_, err = c.conn.CopyFrom(t.Context(), &data, "COPY kinds (k, "+test.column+") FROM STDIN (FORMAT binary)")
		check(err)
	}
	c.must("CREATE TEXT SEARCH CONFIGURATION own (COPY = english)")
	refusedInBinary("language")
	c.must("DROP TEXT SEARCH CONFIGURATION own; DROP TYPE field CASCADE")
}
