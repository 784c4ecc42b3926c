package differential

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func testSerialsKeepLevel(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE TABLE level (k int, n int, note text, id bigserial, down int GENERATED ALWAYS AS IDENTITY (INCREMENT -3)) PARTITION BY LIST (n);
		CREATE TABLE level_rest PARTITION OF level DEFAULT; SELECT zoneproof.shard_table('level', 'k');
		CREATE FUNCTION store_level(key int, number int) RETURNS void BEGIN ATOMIC INSERT INTO level VALUES (key, number); END`)
	n := 0
	// Each statement follows five on another shard.
	storeAll := func() {
		for _, store := range []string{
			"INSERT INTO level VALUES (KB, %d)", "INSERT INTO level_rest VALUES (KB, %d)", "SELECT store_level(KB, %d)", "INSERT INTO level VALUES (KB, %d) RETURNING id", "",
		} {
			for range 5 {
				n++
				c.must(keys.Replace(fmt.Sprintf("INSERT INTO level VALUES (KA, %d)", n)))
			}
			if n++; store == "" {
				require.NoError(t, c.copyIn("COPY level (k, n) FROM STDIN", keys.Replace(fmt.Sprintf("KB\t%d\n", n))))
			} else {
				require.NoError(t, c.conn.ExecParams(t.Context(), keys.Replace(fmt.Sprintf(store, n)), nil, nil, nil, nil).Read().Err)
			}
		}
	}
	for _, around := range [][2]string{{"SELECT", "SELECT"}, {"BEGIN", "COMMIT"}, {"BEGIN; TRUNCATE level RESTART IDENTITY", "COMMIT"}} {
		for _, column := range []string{"id", "-down"} {
			c.must(around[0])
			storeAll()
			c.must(around[1])
			c.rises("level", column, 30)
		}
	}

	// The clients of other routers need the quiet shards to follow with no statement.
	c.must(keys.Replace("INSERT INTO level SELECT KA, 1 FROM unnest(array_fill(0, '{5000}'))"))
	last := c.must("SELECT max(id) FROM level")[0][0]
	level := "SELECT min(last_value) + 3 > " + last + " FROM zoneproof.shards(), level_id_seq"
	for deadline := time.Now().Add(time.Minute); c.must(level)[0][0] != "t"; time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the shards never caught up")
	}
	assert.Equal(t, [][]string{{"t"}}, c.must(keys.Replace("INSERT INTO level VALUES (KB, 2) RETURNING id - "+last+" BETWEEN 1 AND 3")))
}

// A level from before must not undo a setval or a RESTART, though the router still has it.
func testSerialsThatAreSet(t *testing.T, s servers) {
	c, other := connect(t, s.URL(0)), connect(t, s.URL(0))
	keys := keysApart(c)
	c.must("CREATE TABLE reset (k int, id serial); SELECT zoneproof.shard_table('reset', 'k')")
	draw := func(key string) int {
		id, err := strconv.Atoi(c.must(keys.Replace("INSERT INTO reset VALUES (" + key + ") RETURNING id"))[0][0])
		require.NoError(t, err)
		return id
	}
	drawMany := func() { c.must(keys.Replace("INSERT INTO reset SELECT KA FROM unnest(array_fill(0, '{100}'))")) }
	for _, set := range []string{
		"SELECT setval('reset_id_seq', 1, false)", "ALTER SEQUENCE reset_id_seq RESTART WITH 2", "TRUNCATE reset RESTART IDENTITY",
		"DROP TABLE reset; CREATE TABLE reset (k int, id serial); SELECT zoneproof.shard_table('reset', 'k')",
	} {
		for _, setter := range []client{c, other} {
			drawMany()
			setter.must(set)
			assert.Less(t, draw("KB"), 5, set)
		}
		c.must("BEGIN")
		for range 2 {
			c.must("SAVEPOINT before; " + set)
			assert.Less(t, draw("KB"), 5, set)
			drawMany()
			c.must("ROLLBACK TO before")
		}
		c.must("ROLLBACK")
	}

	c.must("CREATE TABLE beside (k int, n int, note text, id serial); SELECT zoneproof.shard_table('beside', 'k')")
	other.must("SET zoneproof.idle_lock_timeout = 0")
	other.must("BEGIN; SELECT setval('beside_id_seq', 500)")
	var data strings.Builder
	const rows = 3000
	for n := range rows {
		fmt.Fprintf(&data, "%s\t%d\t%s\n", []string{"KA", "KB"}[2*n/rows], n, strings.Repeat("x", 2000))
	}
	require.NoError(t, c.copyIn("COPY beside (k, n, note) FROM STDIN", keys.Replace(data.String())))
	other.must("COMMIT")
	c.rises("beside", "id", rows)
}

// No column's own default names these sequences, so they are not interleaved.
func testSerialsFromShard0(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE SEQUENCE of_domain; CREATE SEQUENCE of_function; CREATE DOMAIN homely AS bigint DEFAULT nextval('of_domain');
		CREATE FUNCTION homely_code() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'x' || nextval('of_function'); END $$;
		CREATE TABLE homely_rows (k int, id homely, code text DEFAULT homely_code())`, "homely_rows")
	w.same(lines(keysApart(w.cluster).Replace(`
		INSERT INTO homely_rows VALUES (KA) RETURNING *
		INSERT INTO homely_rows VALUES (KB) RETURNING *
		INSERT INTO homely_rows VALUES (KB, DEFAULT), (KB, DEFAULT) RETURNING *
		INSERT INTO homely_rows VALUES (KB), (KA), (KB) RETURNING *
		INSERT INTO homely_rows (k, id) SELECT KB, 7 RETURNING *
		INSERT INTO homely_rows SELECT g FROM generate_series(1, 0) g RETURNING *`))...)
	for key := range 6 {
		for _, c := range []client{w.cluster, w.stock} {
			require.NoError(t, c.copyIn("COPY homely_rows (k) FROM STDIN", fmt.Sprintln(key)))
			c.must(fmt.Sprintf("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO homely_rows VALUES (%d); INSERT INTO homely_rows VALUES (%[1]d); COMMIT", key))
		}
	}
	w.same("SELECT * FROM homely_rows")
}

func testDeclaredIncrements(t *testing.T, s servers) {
	w := s.twins(t, "blocks")
	w.create(`CREATE SCHEMA blocks; CREATE SEQUENCE dealt INCREMENT 50; CREATE SEQUENCE plain INCREMENT 30;
		CREATE TABLE blocked (k int, id bigint DEFAULT nextval('dealt'), down int GENERATED ALWAYS AS IDENTITY (INCREMENT -2))`, "blocked")
	w.same(lines(`
		SELECT sequence_name, start_value, increment FROM information_schema.sequences WHERE sequence_schema = 'blocks'
		SELECT column_name, identity_increment FROM information_schema.columns WHERE table_name = 'blocked'
		SELECT sequencename, increment_by FROM pg_sequences WHERE schemaname = 'blocks'
		SELECT sequencename, increment_by, last_value FROM pg_sequences WHERE schemaname = 'blocks'
		SELECT relname, s.seqincrement FROM pg_class c JOIN pg_catalog.pg_sequence s ON seqrelid = c.oid WHERE relnamespace = 'blocks'::regnamespace
		SELECT pg_catalog.pg_sequence.seqincrement, seqstart FROM pg_catalog.pg_sequence WHERE seqrelid = 'dealt'::regclass`)...)
	w.cluster.refused("SELECT * FROM pg_sequence_parameters('dealt'::regclass)")
}

// A router's setval calls a function of ours on every shard. A client's own call of that would reach only one.
func testOneShardsSetval(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(`CREATE TABLE halved (k int, id serial); SELECT zoneproof.shard_table('halved', 'k');
		CREATE VIEW halving AS SELECT zoneproof.setval('halved_id_seq', 1, true);
		CREATE FUNCTION halve() RETURNS bigint RETURN zoneproof.setval('halved_id_seq', 1, true);
		CREATE FUNCTION draw() RETURNS int RETURN 1`)
	c.must("SET search_path = public, zoneproof; SELECT draw(); SELECT setval('halved_id_seq', 1000, true)")
	c.refused(lines(`
		SELECT zoneproof.setval('halved_id_seq', 1, true)
		SELECT setval('halved_id_seq', 1, true, now())
		PREPARE halve AS SELECT zoneproof.setval('halved_id_seq', 1, true)
		TABLE halving
		SELECT halve()
		SELECT zoneproof.draw('halved', 'id', 100000, 1)
		SELECT zoneproof.own_pg_table_size('halved')`)...)
	assert.NotEmpty(t, c.do(request{sql: "SELECT query_to_xml('SELECT zoneproof.' || 'setval(''halved_id_seq'', 1, true)', true, true, '')"}).Code)
	for _, part := range c.must("SELECT last_value > 990 FROM zoneproof.shards(), halved_id_seq") {
		assert.Equal(t, []string{"t"}, part)
	}
}
