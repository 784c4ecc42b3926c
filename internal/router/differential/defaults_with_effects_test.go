package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

func TestDefaultsBelongToTheirTransaction(t *testing.T) {
	t.Parallel()
	startServers(t, 2).runEach(t, map[string]func(*testing.T, servers){
		"writes":        testDefaultsThatWrite,
		"notifications": testDefaultsThatNotify,
		"the time":      testDefaultsThatReadTheTime,
		"the snapshot":  testDefaultsThatReadATable,
		"only draws":    testDefaultsThatOnlyDraw,
		"a source":      testFunctionsOfASource,
	})
}

// withDefault makes a sharded table whose column code has a function of the same name as its default. That may draw from name_numbers.
func (c client) withDefault(name, body string) {
	c.must(fmt.Sprintf(`CREATE SEQUENCE %[1]s_numbers; CREATE FUNCTION %[1]s() RETURNS text LANGUAGE plpgsql AS $$ DECLARE code text; BEGIN %[2]s; RETURN code; END $$;
		CREATE TABLE %[1]s (k int, code text DEFAULT %[1]s(), note text, made timestamptz DEFAULT now()); SELECT zoneproof.shard_table('%[1]s', 'k')`, name, body))
}

// storeInEachWay stores rows of both shards with such a default, and calls check after each commit. It makes a COPY of each number of pairs.
func (c client) storeInEachWay(table string, copies []int, check func(way string, rows int)) {
	keys, ways := keysApart(c), strings.NewReplacer("TABLE", table)
	for _, begin := range []string{"", "BEGIN", "BEGIN; SELECT FROM TABLE WHERE k = KA"} {
		store := func(way string, rows int, run func() error) {
			c.must(keys.Replace(ways.Replace("DELETE FROM TABLE")))
			c.must(keys.Replace(ways.Replace(begin)))
			require.NoError(c.t, run(), "%s after %q", way, begin)
			c.must("COMMIT")
			check(fmt.Sprintf("%s after %q", way, begin), rows)
		}
		for _, r := range []request{
			{sql: "INSERT INTO TABLE (k) VALUES (KB), (KA)"},
			{sql: "INSERT INTO TABLE (k, code) VALUES (KB, TABLE()), (KA, DEFAULT)"},
			{sql: "INSERT INTO TABLE (k) SELECT unnest(ARRAY[KA, KB])"},
			{sql: "INSERT INTO TABLE (note, k) VALUES ($1, $2), ($1, $3) RETURNING k, note", params: []string{"'given'", keys.Replace("KB"), keys.Replace("KA")}, extended: true},
		} {
			r.sql = keys.Replace(ways.Replace(r.sql))
			store(r.sql, 2, func() error {
				if got := c.do(r); got.err != nil {
					return got.err
				}
				return nil
			})
		}
		for _, pairs := range copies {
			row := "\t" + strings.Repeat("x", 20_000) + "\n"
			data := strings.Repeat(keys.Replace("KB"+row+"KA"+row), pairs)
			store(fmt.Sprint("a COPY of pairs: ", pairs), 2*pairs, func() error { return c.copyIn("COPY "+table+" (k, note) FROM STDIN", data) })
		}
	}
}

func testDefaultsThatWrite(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(keysApart(c).Replace("CREATE TABLE issued (k int, code text); SELECT zoneproof.shard_table('issued', 'k'); SET app.tenant = KA"))
	for table, value := range map[string]string{"tickets": "uuidv7()", "invoices": "nextval('invoices_numbers')"} {
		c.withDefault(table, "code := "+value+"; INSERT INTO issued VALUES (current_setting('app.tenant')::int, code)")
		c.storeInEachWay(table, []int{1, 40}, func(way string, rows int) { // the latter is more than a router holds
			stored := c.must("SELECT code FROM " + table + " ORDER BY 1")
			assert.Len(t, stored, rows, way)
			assert.Equal(t, stored, c.must("SELECT code FROM issued ORDER BY 1"), way)
			c.must("DELETE FROM issued")
		})
	}
}

func testDefaultsThatNotify(t *testing.T, s servers) {
	c, listener := connect(t, s.URL(0)), connect(t, s.URL(0))
	c.withDefault("jobs", "code := nextval('jobs_numbers'); PERFORM pg_notify('jobs', code)")
	listener.must("LISTEN jobs")
	c.must(keysApart(c).Replace("INSERT INTO jobs (k) VALUES (KB)"))
	c.must("NOTIFY jobs, 'last'") // also on shard 0, and so later
	var heard []string
	for len(heard) == 0 || heard[len(heard)-1] != "last" {
		m, err := listener.conn.ReceiveMessage(t.Context())
		require.NoError(t, err)
		require.IsType(t, new(pgproto3.NotificationResponse), m)
		heard = append(heard, m.(*pgproto3.NotificationResponse).Payload)
	}
	assert.Equal(t, []string{"1", "last"}, heard)
}

func testDefaultsThatReadTheTime(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	for table, value := range map[string]string{"stamps": "uuidv7()", "seals": "nextval('seals_numbers')"} {
		c.withDefault(table, "code := now() || '#' || "+value)
		c.storeInEachWay(table, nil, func(way string, rows int) {
			assert.Equal(t, [][]string{{fmt.Sprint(rows)}}, c.must("SELECT count(*) FROM "+table+" WHERE split_part(code, '#', 1) = made::text"), way)
		})
	}
}

func testDefaultsThatReadATable(t *testing.T, s servers) {
	c, other := connect(t, s.URL(0)), connect(t, s.URL(0))
	keys := keysApart(c)
	c.must("CREATE TABLE prefixes (id int PRIMARY KEY, prefix text); SELECT zoneproof.reference_table('prefixes')")
	c.must("INSERT INTO prefixes VALUES (1, 'old')")
	c.withDefault("bills", "code := (SELECT prefix FROM prefixes) || nextval('bills_numbers')")
	insert := keys.Replace("INSERT INTO bills (k) VALUES (KB) RETURNING left(code, 3)")
	c.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM zoneproof.shards()")
	other.must("UPDATE prefixes SET prefix = 'new'")
	assert.Equal(t, [][]string{{"old"}}, c.must(insert))
	c.must("COMMIT")
	assert.Equal(t, [][]string{{"new"}}, c.must(insert))
	c.refused(keys.Replace("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM bills WHERE k = KB; ") + insert)
}

func testDefaultsThatOnlyDraw(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.withDefault("receipts", "code := 'no. ' || lpad(nextval('receipts_numbers')::text, 3, '0')")
	insert := keysApart(c).Replace("INSERT INTO receipts (k) VALUES (KB) RETURNING code")
	c.must("BEGIN ISOLATION LEVEL SERIALIZABLE") // which may use no second shard
	assert.Equal(t, [][]string{{"no. 001"}}, c.must(insert))
	c.must("COMMIT")
}

func testFunctionsOfASource(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(`CREATE TABLE sourced (k int, n int); SELECT zoneproof.shard_table('sourced', 'k');
		CREATE FUNCTION announces(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('rows', n::text); RETURN n; END $$;
		CREATE FUNCTION talks(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'row %', n; RETURN n; END $$`)
	const insert = "INSERT INTO sourced SELECT g, %s(g) FROM generate_series(1, 10) g"
	c.refused(fmt.Sprintf(insert, "announces")) // which each shard would run for all rows

	config, err := pgconn.ParseConfig(s.URL(0))
	require.NoError(t, err)
	notices := 0
	config.OnNotice = func(*pgconn.PgConn, *pgconn.Notice) { notices++ }
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer func() { _ = conn.Close(t.Context()) }()
	require.NoError(t, conn.Exec(t.Context(), fmt.Sprintf(insert, "talks")).Close())
	if notices != 10 {
		err = fmt.Errorf("10 rows gave %d notices", notices)
	}
	knownbug.Expect(t, "source-repeats-its-notices", err, "gave 20 notices")
}
