package release

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/dev"
	"zoneproof/internal/dev/devtest"
)

var writtenBy = flag.String("written-by", "", "a `commit` that writes the data in place of each release")

const shards = 2

// Each release is built from its own commit, and writes a cluster that this build must then open.
func TestThisBuildOpensTheDataOfEachRelease(t *testing.T) {
	if _, err := os.Stat(filepath.Join(root, ".git")); err != nil {
		t.Skip("releases are built from git's history, which this copy lacks")
	}
	scripts, err := filepath.Glob("testdata/*.sql")
	require.NoError(t, err)
	require.NotEmpty(t, scripts)
	for _, script := range scripts {
		t.Run(filepath.Base(script), func(t *testing.T) {
			commit := *writtenBy
			if commit == "" {
				commit = run(t, "git", "log", "-1", "--format=%H", "--", script)
			}
			require.NotEmpty(t, commit, "commit %s first", script)
			c := &cluster{t: t, binary: binaryOf(t, commit), dir: t.TempDir()}
			t.Cleanup(func() { c.dev("down") })
			before := c.write(script)
			c.dev("down")
			c.binary = devtest.Binary(t)
			c.up()
			c.requireHolds(before)
			c.requireCarriesOn(before)
		})
	}
}

// cluster is driven only by commands and SQL, which every release keeps.
type cluster struct {
	t           *testing.T
	binary, dir string
	url         string
	conn        *pgx.Conn
}

// contents is what a cluster shows of all that it stores.
type contents struct {
	rows     map[string][]string
	streams  [shards]string
	topology map[string]any
	epochs   [shards]uint64
	token    string
}

func (c *cluster) dev(action string, args ...string) string {
	return run(c.t, c.binary, append([]string{"dev", action, "--dir", c.dir}, args...)...)
}

func (c *cluster) operate(args ...string) string {
	return run(c.t, c.binary, append(args, "--config", filepath.Join(c.dir, "operator"))...)
}

func (c *cluster) up() {
	c.url = strings.Fields(c.dev("up", "--shards", fmt.Sprint(shards), "--routers", "1", "--direct", "--drills", "0", "--detach"))[0]
	conn, err := pgx.Connect(c.t.Context(), c.url+"&default_query_exec_mode=simple_protocol")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.PgConn().Conn().Close() })
	c.conn = conn
}

func (c *cluster) query(sql string, args ...any) []string {
	rows, _ := c.conn.Query(c.t.Context(), sql, args...) // CollectRows returns the error
	values, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) { return string(row.RawValues()[0]), nil })
	require.NoError(c.t, err, sql)
	return values
}

// write leaves a second timeline and a second version of the topology, besides the script's data.
func (c *cluster) write(script string) contents {
	c.up()
	statements, err := os.ReadFile(script)
	require.NoError(c.t, err)
	for statement := range strings.Lines(string(statements)) {
		c.query(statement)
	}
	c.operate("drills", "pause")
	run(c.t, c.binary, "switchover", "--url", c.url, "--shard", "0")
	c.query("UPDATE seats SET price = 101")
	token := c.query("SHOW zoneproof.token")[0]
	written := c.read()
	written.token = token
	return written
}

func (c *cluster) read() (found contents) {
	found.rows = map[string][]string{}
	for _, table := range c.query("SELECT tablename FROM pg_tables WHERE schemaname = 'public'") {
		found.rows[table] = c.query(fmt.Sprintf("SELECT t::text FROM %s t ORDER BY 1", table))
		require.NotEmpty(c.t, found.rows[table], table)
	}
	var control struct{ Topology map[string]any }
	require.NoError(c.t, json.Unmarshal([]byte(c.operate("control", "status", "--json")), &control))
	require.NotEmpty(c.t, control.Topology)
	found.topology = control.Topology
	var status dev.Status
	require.NoError(c.t, json.Unmarshal([]byte(c.dev("status", "--json")), &status))
	for _, p := range status.Processes {
		if p.Seat != nil {
			found.epochs[p.Shard] = max(found.epochs[p.Shard], uint64(p.Epoch))
		}
	}
	for shard := range shards {
		found.streams[shard] = c.stream(shard, 101)
	}
	return found
}

// stream returns a shard's lines, from the oldest to the end of the transaction that set a price.
func (c *cluster) stream(shard, price int) (all string) {
	position, end := "", fmt.Sprintf(`"price":%d},"last":true}`+"\n", price)
	for deadline := time.Now().Add(time.Minute); !strings.HasSuffix(all, end); {
		require.True(c.t, time.Now().Before(deadline), "shard %d's stream doesn't end with %s:\n%s", shard, end, all)
		var lines string
		require.NoError(c.t, c.conn.QueryRow(c.t.Context(), "SELECT * FROM zoneproof.changes($1, $2)", shard, position).Scan(&position, &lines))
		all += lines
	}
	return all
}

func (c *cluster) requireHolds(before contents) {
	c.query("SELECT set_config('zoneproof.token', $1, false)", before.token)
	c.query("SET zoneproof.read_from = 'replica'")
	after := c.read()
	c.query("RESET zoneproof.read_from")
	assert.Equal(c.t, before.rows, after.rows)
	assert.Equal(c.t, before.streams, after.streams)
	assert.Subset(c.t, after.topology, before.topology)
	for shard := range shards {
		assert.Greater(c.t, after.epochs[shard], before.epochs[shard], "shard %d's epoch", shard)
	}
	// A row is found by its key only if that still hashes to the shard that has it.
	for table, key := range map[string]string{"seats": "event_id", "buyers": "name", "carts": "id"} {
		for _, value := range c.query(fmt.Sprintf("SELECT %s FROM %s", key, table)) {
			assert.Len(c.t, c.query(fmt.Sprintf("SELECT 1 FROM %s WHERE %s = $1", table, key), value), 1, "%s %s", table, value)
		}
	}
}

// requireCarriesOn uses the old release's SQL schema, sequences and slots.
func (c *cluster) requireCarriesOn(before contents) {
	c.query("CREATE TABLE later (k int PRIMARY KEY)")
	c.query("SELECT zoneproof.shard_table('later', 'k')")
	c.query("INSERT INTO seats (event_id) SELECT n FROM generate_series(1, 20) n")
	c.query("SELECT sell(9)")
	require.Empty(c.t, c.query("SELECT id FROM seats GROUP BY id HAVING count(*) > 1"))
	run(c.t, c.binary, "switchover", "--url", c.url, "--shard", "1")
	c.query("UPDATE seats SET price = 102")
	for shard := range shards {
		require.True(c.t, strings.HasPrefix(c.stream(shard, 102), before.streams[shard]), "shard %d's stream has lost its start", shard)
	}
}
