package release

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/cores"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/dev/proctree"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
)

const shards, routers = 2, 3

const loneShard = "--shards=1"

// Each release is built from its own commit, and writes a cluster that this build must then open.
func TestThisBuildOpensTheDataOfEachRelease(t *testing.T) {
	t.Parallel()
	eachRelease(t, func(t *testing.T, r release) {
		c := &cluster{t: t, binary: binaryOf(t, r.commit), dir: t.TempDir()}
		before := c.write(r.script())
		c.down()
		c.binary = devtest.Binary(t)
		c.up()
		c.requireHolds(before)
		c.requireCarriesOn(r, before)
	})
}

// cluster is driven only by commands and SQL, which every release keeps.
type cluster struct {
	t           *testing.T
	binary, dir string
	urls        []string
	conn        *pgx.Conn
	down        func()
}

// contents is what a cluster shows of all that it stores.
type contents struct {
	rows     map[string][]string
	streams  [shards]string
	topology map[string]any
	epochs   [shards]uint64
	token    string
}

func (c *cluster) status() (status dev.Status) {
	require.NoError(c.t, json.Unmarshal([]byte(run(c.t, c.binary, "dev", "status", "--dir", c.dir, "--json")), &status))
	return status
}

func (c *cluster) shards() (found [shards]dev.Shard) {
	for _, p := range c.status().Processes {
		if p.Seat != nil && p.Shard < shards {
			found[p.Shard] = append(found[p.Shard], p)
		}
	}
	return found
}

func (c *cluster) operate(args ...string) string {
	return run(c.t, c.binary, append(args, "--config", filepath.Join(c.dir, "operator"))...)
}

// up stays attached, so that the cluster ends even if the test is killed.
func (c *cluster) up(flags ...string) {
	cores.Take(c.t, devtest.Cores(dev.Options{Shards: shards, Services: true}))
	if flags == nil {
		flags = []string{"--shards", fmt.Sprint(shards)}
	}
	cmd := exec.Command(c.binary, append([]string{"dev", "up", "--dir", c.dir, "--routers", fmt.Sprint(routers), "--direct", "--drills", "0"}, flags...)...)
	cmd.Stderr, cmd.SysProcAttr = c.t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	urls, err := cmd.StdoutPipe()
	require.NoError(c.t, err)
	wait, err := proctree.Start(cmd, nil)
	require.NoError(c.t, err)
	c.down = sync.OnceFunc(func() {
		assert.NoError(c.t, cmd.Process.Signal(syscall.SIGTERM))
		wait()
		assert.True(c.t, cmd.ProcessState.Success(), cmd.ProcessState)
	})
	c.t.Cleanup(c.down)
	_, err = fmt.Fscanln(urls, new(string)) // they are printed once it is ready
	require.NoError(c.t, err)
	c.urls = c.status().URLs
	started := c.shards()
	for _, shard := range started[:terse.Choose(slices.Contains(flags, loneShard), 1, shards)] {
		require.True(c.t, shard != nil && shard.Whole(), shard)
	}
	c.connect(0)
}

func (c *cluster) connect(router int) {
	conn, err := pgx.Connect(c.t.Context(), c.urls[router]+"&default_query_exec_mode=simple_protocol")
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

// insist repeats after 40001, which says that nothing was applied. A starved machine may fail a shard over.
func (c *cluster) insist(statement string) {
	_, err := c.conn.Exec(c.t.Context(), statement)
	for deadline := time.Now().Add(time.Minute); pgsql.State(err) == "40001" && time.Now().Before(deadline); {
		_, err = c.conn.Exec(c.t.Context(), statement)
	}
	require.NoError(c.t, err, statement)
}

// write leaves a second timeline and a second version of the topology, besides the script's data.
func (c *cluster) write(script string) contents {
	c.up()
	c.runScript(script)
	c.operate("drills", "pause")
	run(c.t, c.binary, "switchover", "--url", c.urls[0], "--shard", "0")
	c.query("UPDATE seats SET price = 101")
	token := c.query("SHOW zoneproof.token")[0]
	written := c.read()
	written.token = token
	return written
}

func (c *cluster) runScript(script string) {
	statements, err := os.ReadFile(script)
	require.NoError(c.t, err)
	for statement := range strings.Lines(string(statements)) {
		c.insist(statement)
	}
}

func (c *cluster) rows() map[string][]string {
	rows := map[string][]string{}
	for _, table := range c.query("SELECT tablename FROM pg_tables WHERE schemaname = 'public'") {
		rows[table] = c.query(fmt.Sprintf("SELECT t::text FROM %s t ORDER BY 1", table))
		require.NotEmpty(c.t, rows[table], table)
	}
	return rows
}

func (c *cluster) read() (found contents) {
	found.rows = c.rows()
	var control struct{ Topology map[string]any }
	require.NoError(c.t, json.Unmarshal([]byte(c.operate("control", "status", "--json")), &control))
	require.NotEmpty(c.t, control.Topology)
	found.topology = control.Topology
	for i, shard := range c.shards() {
		primary, serves := shard.Primary()
		require.True(c.t, serves, shard)
		found.epochs[i], found.streams[i] = uint64(primary.Epoch), c.stream(i, 101)
	}
	return found
}

// stream returns a shard's lines, from the oldest to the end of the transaction that set a price.
func (c *cluster) stream(shard, price int) string { return c.streamAfter(shard, "", price) }

func (c *cluster) streamAfter(shard int, position string, price int) (all string) {
	end := fmt.Sprintf(`"price":%d},"last":true}`+"\n", price)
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
	c.requireKeysFindRows()
}

// requireKeysFindRows holds only if each key still leads to the shard that has its row.
func (c *cluster) requireKeysFindRows() {
	for table, key := range map[string]string{"seats": "event_id", "buyers": "name", "carts": "id"} {
		for _, value := range c.query(fmt.Sprintf("SELECT %s FROM %s", key, table)) {
			assert.Len(c.t, c.query(fmt.Sprintf("SELECT 1 FROM %s WHERE %s = $1", table, key), value), 1, "%s %s", table, value)
		}
	}
}

// requireCarriesOn uses the old release's SQL schema, sequences and slots.
func (c *cluster) requireCarriesOn(r release, before contents) {
	c.query("CREATE TABLE later (k int PRIMARY KEY)")
	c.query("SELECT zoneproof.shard_table('later', 'k')")
	c.query("INSERT INTO seats (event_id) SELECT n FROM generate_series(1, 20) n")
	c.query("SELECT sell(9)")
	require.Empty(c.t, c.query("SELECT id FROM seats GROUP BY id HAVING count(*) > 1"))
	c.query("INSERT INTO events (name) SELECT 'later' FROM generate_series(1, 20)")
	require.Equal(c.t, []string{"1", "2"}, append(c.query("SELECT nextval('cached')"), c.query("SELECT nextval('cached')")...))
	c.query("ALTER SEQUENCE events_id_seq INCREMENT 1 RESTART 1000")
	require.ElementsMatch(c.t, []string{"1000", "1001"}, c.query("INSERT INTO events (name) VALUES ('dense'), ('dense') RETURNING id"))

	if r.revision == 1 {
		c.requireLetters()
	} else {
		c.requireIndexAndCopiesCarryOn()
	}

	if r.revision >= 5 {
		c.requireRulesHold()
	}
	if r.revision >= 6 {
		c.requireJobsCarryOn()
	}

	run(c.t, c.binary, "switchover", "--url", c.urls[0], "--shard", "1")
	c.query("UPDATE seats SET price = 102")
	for shard := range shards {
		require.True(c.t, strings.HasPrefix(c.stream(shard, 102), before.streams[shard]), "shard %d's stream has lost its start", shard)
	}
}

func (c *cluster) requireLetters() {
	// The old index knows no Greek letter, so none is learned until it is dropped and the owner asks.
	c.query("SET enable_seqscan = off")
	const greek = "SELECT id FROM events WHERE name LIKE '%λλάδ%'"
	require.Len(c.t, c.query(greek), 20)
	require.Equal(c.t, []string{"by_name"}, c.query("SELECT name FROM zoneproof.letter_indexes"))
	c.query("DROP INDEX by_name")
	c.query("SELECT zoneproof.use_all_alphabets()")
	c.query("CREATE INDEX by_name ON events USING gin (name gin_trgm_ops)")
	require.Len(c.t, c.query(greek), 20)
	require.Len(c.t, c.query("SELECT id FROM events WHERE name % 'Ελλάδα'"), 20)
}

// requireIndexAndCopiesCarryOn uses the global index and the reference table that a release made.
func (c *cluster) requireIndexAndCopiesCarryOn() {
	c.query("INSERT INTO towns VALUES (3, 'Lund')")
	c.query("INSERT INTO orders SELECT n, 7, 3 FROM generate_series(21, 40) n")
	require.Equal(c.t, []string{"21"}, c.query("SELECT count(*) FROM orders WHERE buyer = 7"))
	c.query("DELETE FROM towns WHERE id = 3")
	require.Equal(c.t, []string{"1"}, c.query("SELECT count(*) FROM orders WHERE buyer = 7"))
	require.Equal(c.t, []string{"4"}, c.query("SELECT count(*) FROM towns, zoneproof.shards()"))
}

// requireRulesHold uses the constraints that span shards, another role's tables and the audit trigger that a release made.
func (c *cluster) requireRulesHold() {
	for sql, state := range map[string]string{
		"INSERT INTO passes VALUES (31, 'code 1', NULL)": "23505",
		"INSERT INTO passes VALUES (32, 'new', 99)":      "23503",
		"DELETE FROM gates":                              "23503",
		"INSERT INTO tiers VALUES (-1)":                  "23514",
	} {
		_, err := c.conn.Exec(c.t.Context(), sql)
		require.Equal(c.t, state, pgsql.State(err), sql)
	}
	c.query("INSERT INTO tiers VALUES (2)")
	require.Equal(c.t, []string{"2"}, c.query("SELECT DISTINCT count(*) FROM tiers, zoneproof.shards() s GROUP BY s"))
	c.query("INSERT INTO scans SELECT generate_series(21, 30)")
	require.Equal(c.t, c.query("SELECT k FROM scans ORDER BY k"), c.query("SELECT k FROM scan_log ORDER BY id"))
	require.Equal(c.t, []string{"6"}, c.query("SELECT net(gross => 7)"))
}

// requireJobsCarryOn uses the asynchronous index, notifying trigger, materialized view and stored settings that a release made.
func (c *cluster) requireJobsCarryOn() {
	c.requireStoredSetting()
	require.Equal(c.t, []string{"3 2100 {statement_timeout=30s}"},
		c.query("SELECT concat_ws(' ', rolconnlimit, extract(year FROM rolvaliduntil AT TIME ZONE 'UTC'), rolconfig) FROM pg_roles WHERE rolname = 'clerk'"))
	c.requireJobHeard(21)
	c.insist("INSERT INTO halls VALUES (4); REFRESH MATERIALIZED VIEW open_halls")
	require.Len(c.t, c.query("TABLE open_halls"), 4)
}
