package differential

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/pgtest"
)

const repeatable = "BEGIN ISOLATION LEVEL REPEATABLE READ"

// Each script has statements of a REPEATABLE READ transaction and, after an O, of another session.
var wideScripts = []string{
	`SELECT sum(v) FROM purses | O UPDATE purses SET v = v + 1 | O INSERT INTO purses VALUES (99, 1, 99) | O UPDATE rates SET rate = 3 |
		SELECT * FROM purses | SELECT v FROM purses WHERE k = KB | SELECT k FROM purses ORDER BY v, k LIMIT 3 | TABLE rates |
		SELECT count(*) FROM purses a JOIN purses b ON a.v = b.v + 1 | SELECT k FROM purses WHERE v > (SELECT avg(v) FROM purses) |
		SELECT count(*) FROM purses JOIN rates ON rate = 2 | DECLARE c CURSOR FOR SELECT k, v FROM purses ORDER BY k | FETCH 3 FROM c`,
	`SELECT count(*) FROM purses | O UPDATE purses SET code = code + 1000 | SELECT k FROM purses WHERE code = 3 | SELECT k FROM purses WHERE code = 1003`,
	`SELECT count(*) FROM purses | O UPDATE purses SET v = 0 WHERE k = KB | UPDATE purses SET v = v + 1 WHERE k = KA | UPDATE purses SET v = v + 1 WHERE k = KB`,
	`SELECT count(*) FROM purses | O DELETE FROM purses WHERE k = KB | SELECT k FROM purses FOR UPDATE`,
	`UPDATE purses SET v = v * 2 | O INSERT INTO purses VALUES (98, 1, 98) | INSERT INTO purses VALUES (50, 5, 50), (51, 5, 51), (52, 5, 52) |
		DELETE FROM purses WHERE k > 51 | UPDATE rates SET rate = 7 | SELECT sum(v), count(DISTINCT now()) FROM purses | NOTIFY sold`,
	`SET LOCAL work_mem = '7MB' | SHOW transaction_isolation | SAVEPOINT a | SET LOCAL work_mem = '8MB' | SELECT sum(v) FROM purses |
		O UPDATE purses SET v = 1 WHERE k = KB | UPDATE purses SET v = 0 WHERE k = KA | ROLLBACK TO a | SELECT k, v, current_setting('work_mem') FROM purses`,
	`SET TRANSACTION READ ONLY | SELECT count(*) > 0 FROM pg_class | O UPDATE purses SET v = 2 | SELECT v FROM purses WHERE k = KB | TABLE purses |
		DELETE FROM purses WHERE k = KA`,
	`SELECT FROM purses WHERE false | O UPDATE purses SET v = 2 | ALTER TABLE purses ADD note text | SELECT * FROM purses | ROLLBACK`,
}

func TestRepeatableReadAcrossShards(t *testing.T) {
	t.Parallel()
	s := startServers(t, 3)
	w := s.twins(t, "public")
	w.create("CREATE TABLE purses (k int PRIMARY KEY, v int, code int); CREATE TABLE rates (rate int)", "purses")
	w.cluster.must("SELECT zoneproof.global_index('purses', 'code')")
	for _, test := range []func(*testing.T, servers){wideAsStock, wideOnRetry, wideBesideTransfers, wideExported, wideRefusals} {
		refill(w)
		test(t, s)
	}
}

func refill(w twins) {
	w.must("DELETE FROM purses; DELETE FROM rates; INSERT INTO purses SELECT k, k, k FROM generate_series(1, 20) k; INSERT INTO rates VALUES (2)")
}

func wideAsStock(t *testing.T, s servers) {
	w, other := s.twins(t, "public"), s.twins(t, "public")
	keys := keysApart(w.cluster)
	for _, script := range wideScripts {
		refill(w)
		w.must(repeatable)
		for step := range strings.SplitSeq(keys.Replace(script), " |") {
			if sql, others := strings.CutPrefix(strings.TrimSpace(step), "O "); others {
				other.must(sql)
			} else {
				w.each(sql)
			}
		}
		w.each("COMMIT", "TABLE purses", "TABLE rates")
	}
	w.must("SET default_transaction_isolation = 'repeatable read'")
	w.same("SELECT k FROM purses WHERE v > (SELECT avg(v) FROM purses)", "UPDATE purses SET v = v + 1", "SELECT k FROM purses WHERE code = 3")
}

func wideOnRetry(t *testing.T, s servers) {
	first, second := connect(t, s.URL(0)), connect(t, s.URL(0))
	keys := keysApart(first)
	run := func(c client, opener, rest string) string {
		defer c.must("ROLLBACK")
		return c.do(request{sql: keys.Replace(repeatable + "; " + opener + "; " + rest)}).Code
	}
	const otherKey = "SELECT v FROM purses WHERE k = KB"
	for _, opener := range []string{
		"SELECT code FROM purses WHERE k = KA", "UPDATE purses SET v = 0 WHERE k = KA",
		"SELECT set_config('app.x', '1', true); SELECT FROM purses WHERE k = KA",
	} {
		require.Equal(t, "40001", run(first, opener, otherKey))
		require.Empty(t, run(first, opener, otherKey))
		require.Empty(t, run(second, opener, otherKey), "the router remembers it")
		for range 100 {
			require.Empty(t, run(second, opener, "SELECT"))
		}
		require.Equal(t, "40001", run(second, opener, otherKey), "and forgets it")
		require.Empty(t, run(second, opener, otherKey))
	}
	require.Equal(t, "0A000", run(first, "LOCK rates", "TABLE purses"), "no retry would help")

	const lastOpener = "SELECT v, code FROM purses WHERE k = KA"
	require.Equal(t, "40001", first.do(request{sql: keys.Replace(repeatable + "; " + lastOpener + "; " + otherKey)}).Code)
	require.NoError(t, first.conn.Close(t.Context()))
	require.Empty(t, run(connect(t, s.URL(0)), lastOpener, otherKey), "a client may hang up in place of a ROLLBACK")
}

func wideBesideTransfers(t *testing.T, s servers) {
	var stopped atomic.Bool
	var transfers atomic.Int32
	var working sync.WaitGroup
	defer working.Wait()
	defer stopped.Store(true)
	for worker := range 3 {
		c := connect(t, s.URL(0))
		working.Go(func() {
			for n := worker; !stopped.Load(); n++ {
				c.do(request{sql: fmt.Sprintf(`%s; SELECT FROM zoneproof.shards(); UPDATE purses SET v = v - 1 WHERE k = %d;
					UPDATE purses SET v = v + 1 WHERE k = %d; COMMIT`, repeatable, 1+n%10, 11+n*7%10)})
				c.must("ROLLBACK")
				transfers.Add(1)
			}
		})
	}
	reader := connect(t, s.URL(0))
	for blocks := 0; blocks < 10 || transfers.Load() < 50; blocks++ {
		reader.must(repeatable + "; SELECT count(*) FROM purses")
		total := 0
		for k := 1; k <= 20; k++ {
			var v int
			_, err := fmt.Sscan(reader.must(fmt.Sprint("SELECT v FROM purses WHERE k = ", k))[0][0], &v)
			require.NoError(t, err)
			total += v
		}
		reader.must("COMMIT")
		require.Equal(t, 210, total)
	}
	run := func(program string, args ...string) string {
		output, err := exec.CommandContext(t.Context(), filepath.Join(pgtest.Bin(t), program), args...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	requireWholeDump(t, run("pg_dump", "--table", "purses", s.URL(0)))
	folder := filepath.Join(t.TempDir(), "dump")
	run("pg_dump", "--jobs", "2", "--format", "directory", "--file", folder, s.URL(0))
	requireWholeDump(t, run("pg_restore", "--file", "-", folder))
}

func wideExported(t *testing.T, s servers) {
	exporter, importer, other := connect(t, s.URL(0)), connect(t, s.URL(0)), connect(t, s.URL(0))
	exporter.must(repeatable)
	name := exporter.must("SELECT pg_export_snapshot()")[0][0]
	other.must("UPDATE purses SET v = 0")
	adopt := func(name string) string {
		return repeatable + "; SET LOCAL work_mem = '7MB'; SET TRANSACTION SNAPSHOT '" + name + "'"
	}
	assert.Equal(t, [][]string{{"210", "7MB"}}, importer.must(adopt(name)+"; SELECT sum(v), current_setting('work_mem') FROM purses"))
	refused := func(sql, code string) {
		importer.must("ROLLBACK")
		assert.Equal(t, code, importer.do(request{sql: sql}).Code, sql)
	}
	refused(adopt("x"), "22023")
	refused(adopt(strings.Replace(name, ".2", ".1", 1)), "42704")
	refused(adopt(name[:strings.LastIndex(name, "/")]), "42704")
	refused(repeatable+"; SELECT 1; SET TRANSACTION SNAPSHOT '"+name+"'", "0A000")
	refused("BEGIN; SET TRANSACTION SNAPSHOT '"+name+"'", "0A000")
	refused(repeatable+"; SELECT FROM rates; SELECT pg_export_snapshot()", "0A000")
	exporter.must("COMMIT")
	refused(adopt(name), "42704")
	importer.must("ROLLBACK")
}

func requireWholeDump(t *testing.T, dump string) {
	total, rows := 0, 0
	for line := range strings.Lines(dump) {
		var k, v, code int
		if _, err := fmt.Sscanf(line, "%d\t%d\t%d", &k, &v, &code); err == nil {
			total, rows = total+v, rows+1
		}
	}
	assert.Equal(t, []int{20, 210}, []int{rows, total})
}

func wideRefusals(t *testing.T, s servers) {
	c, other := connect(t, s.URL(0)), connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE TABLE zones (id int PRIMARY KEY); SELECT zoneproof.reference_table('zones');
		CREATE TABLE members (k int, email text); SELECT zoneproof.shard_table('members', 'k'); ALTER TABLE members ADD UNIQUE (email)`)
	const wide = repeatable + "; SELECT FROM zoneproof.shards(); "
	for sql, want := range map[string]string{
		"INSERT INTO zones VALUES (1)":                                               "0A000",
		"INSERT INTO members VALUES (KA, 'a')":                                       "23505",
		"UPDATE purses SET v = 0 WHERE k = KB; INSERT INTO members VALUES (KA, 'a')": "0A000",
	} {
		other.must("DELETE FROM members")
		c.must(wide)
		other.must(keys.Replace("INSERT INTO members VALUES (KB, 'a')"))
		assert.Equal(t, want, c.do(request{sql: keys.Replace(sql)}).Code, sql)
		c.must("ROLLBACK")
	}
	c.must("CREATE TABLE loans (k int, purse int); SELECT zoneproof.shard_table('loans', 'k'); ALTER TABLE loans ADD FOREIGN KEY (purse) REFERENCES purses")
	c.must(wide)
	other.must(keys.Replace("DELETE FROM purses WHERE k = KB"))
	assert.Equal(t, "40001", c.do(request{sql: keys.Replace("INSERT INTO loans VALUES (KA, KB)")}).Code, "its parent has gone since the snapshot")
	c.must("ROLLBACK; " + wide)
	other.must(keys.Replace("INSERT INTO loans VALUES (KB, KA)"))
	assert.Equal(t, "0A000", c.do(request{sql: keys.Replace("DELETE FROM purses WHERE k = KA")}).Code, "its snapshot lacks a child")

	c.must("ROLLBACK; " + wide)
	name := c.must("SELECT pg_export_snapshot()")[0][0]
	other.must(keys.Replace("SELECT zoneproof.isolate('purses', KA, 2)"))
	for !strings.Contains(other.must(keys.Replace("SELECT zoneproof.shard_of(KA)"))[0][0], "2") {
		other.must("SELECT pg_sleep(0.05)")
	}
	assert.Equal(t, "42704", other.do(request{sql: repeatable + "; SET TRANSACTION SNAPSHOT '" + name + "'"}).Code)
	assert.Equal(t, "40001", c.do(request{sql: keys.Replace("SELECT v FROM purses WHERE k = KA")}).Code, "its row has moved since the snapshot")
}
