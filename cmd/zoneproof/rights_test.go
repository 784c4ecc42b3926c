package main

import (
	"bufio"
	"bytes"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/wire"
)

// unwatched says why a command needs no run beside a tenant's code. A name that ends in a space stands for all below it.
var unwatched = map[string][]string{
	"it connects to no PostgreSQL, and to no router": {
		"setup", "init", "reissue", "front-door", "door init", "image push", "backup key", "host status", "control status", "machine add", "help", "completion ",
	},
	"it only prints its help": {"completion", "control shard", "dev", "drills", "image", "machine"},
	"it only starts, stops or moves processes, and so causes the failovers, copies, migrations and joins that the test has": {
		"host", "host stop", "control", "control shard add", "drain", "drills ", "machine retire", "machine spread", "upgrade",
	},
	"the test's cluster is made of these":                {"node", "router"},
	"it makes a slot, as an added shard does":            {"changes restart"},
	"it passes on its clients' own statements":           {"door"},
	"it restores as backup verify does, and then waits":  {"backup open"},
	"it belongs to the lab, and uses tables of its own":  {"dev ", "onsale", "onsale "},
	"TestALoadRunsEachRolesCodeAsThatRole has it, apart": {"load"},
}

// watch is a cluster with the objects of testdata/tenant.sql.
type watch struct {
	*devtest.Cluster
	t      *testing.T
	binary string
	// read is how much of each log has been judged, and ran has the commands so far.
	read map[string]int
	ran  map[string]bool
}

const (
	patience = 2 * time.Minute
	poll     = 100 * time.Millisecond
)

func startWatch(t *testing.T, options dev.Options) *watch {
	t.Setenv("ZONEPROOF_LOG", "debug") // which has PostgreSQL's lines
	w := &watch{devtest.Start(t, options).Steady(), t, devtest.Binary(t), map[string]int{}, map[string]bool{}}
	w.sql(`CREATE ROLE tenant LOGIN PASSWORD 'tenant'; GRANT tenant TO CURRENT_USER; CREATE SCHEMA tenant AUTHORIZATION tenant;
		CREATE TABLE events (k bigint PRIMARY KEY, name text COLLATE "en-x-icu"); CREATE TABLE buyers (LIKE events INCLUDING ALL);
		CREATE TABLE lands (LIKE events INCLUDING ALL); GRANT ALL ON events, buyers, lands TO tenant`)
	for _, table := range []string{"events", "buyers", "lands"} {
		w.sql("INSERT INTO " + table + " SELECT generate_series(1, 9)")
	}
	config, err := pgx.ParseConfig(w.URL(0))
	require.NoError(t, err)
	config.User, config.Password = "tenant", "tenant"
	tenant, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	script, err := os.ReadFile("testdata/tenant.sql")
	require.NoError(t, err)
	for sql := range strings.SplitSeq(string(script), "\n\n") {
		require.NoError(t, tenant.PgConn().Exec(t.Context(), sql).Close(), sql)
	}
	require.NoError(t, tenant.Close(t.Context()))

	silent := map[string]bool{}
	for _, call := range regexp.MustCompile(`note\('+(\w+)`).FindAllStringSubmatch(string(script), -1) {
		silent[call[1]] = true
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		for n := range w.notes() {
			delete(silent, n.place)
		}
		assert.Empty(t, silent, "these places record nothing")
	}, patience, poll)
	return w
}

type note struct{ place, role, readOnly string }

var noted = regexp.MustCompile(`noted (\w+) as (\w+) read-only=(\w+)`)

// notes returns those that the nodes have logged since the last call.
func (w *watch) notes() map[note]bool {
	notes := map[note]bool{}
	status, err := w.Status(w.t.Context())
	assert.NoError(w.t, err)
	for _, p := range status.Processes {
		log, err := os.ReadFile(p.Log)
		assert.NoError(w.t, err)
		log = log[:bytes.LastIndexByte(log, '\n')+1]
		for _, found := range noted.FindAllSubmatch(log[w.read[p.Log]:], -1) {
			notes[note{string(found[1]), string(found[2]), string(found[3])}] = true
		}
		w.read[p.Log] = len(log)
	}
	return notes
}

// judge allows one other role, which exists only while a join makes empty objects: see journal/decisions/whose-rights.md.
func (w *watch) judge(deed string) {
	w.t.Helper()
	notes := w.notes()
	maps.DeleteFunc(notes, func(n note, _ bool) bool { return n.role == "tenant" || n.role == "zoneproof_builder" })
	assert.Empty(w.t, slices.Collect(maps.Keys(notes)), "the tenant's code ran with another role's rights, by the end of: %s", deed)
}

// sql runs statements as the database's owner, who has the tenant's role too. One that meets a failover is sent again.
func (w *watch) sql(statements ...string) {
	w.t.Helper()
	conn := w.Connect(0).PgConn()
	for _, sql := range statements {
		err := conn.Exec(w.t.Context(), sql).Close()
		for end := time.Now().Add(patience); pgsql.State(err) == "40001" && time.Now().Before(end); time.Sleep(poll) {
			err = conn.Exec(w.t.Context(), sql).Close()
		}
		require.NoError(w.t, err, sql)
		w.judge(sql)
	}
}

func (w *watch) command(line string) *exec.Cmd {
	words := strings.Fields(line)
	cmd, _, err := rootCommand().Find(words)
	assert.NoError(w.t, err)
	if w.ran[cmd.CommandPath()] = true; cmd.Flags().Lookup("url") != nil {
		words = append(words, "--url", w.URL(0))
	}
	return exec.CommandContext(w.t.Context(), w.binary, words...)
}

// run repeats a command until it succeeds and prints some words, since the cluster may not be ready for it yet.
func (w *watch) run(line, words string) {
	w.t.Helper()
	require.EventuallyWithT(w.t, func(t *assert.CollectT) {
		printed, err := w.command(line).CombinedOutput()
		output := string(printed)
		require.NoError(t, err, output)
		require.Contains(t, output, words)
		require.NotContains(t, output, "not compared")
	}, patience, poll, line)
	w.judge(line)
}

// beneath returns the first value of a superuser's query on a shard's primary.
func (w *watch) beneath(t require.TestingT, shard int, sql string) (value string) {
	conn, err := devtest.ConnectBeneath(w.t.Context(), w.Primary(shard))
	require.NoError(t, err)
	defer func() { _ = conn.Close(w.t.Context()) }()
	results, err := conn.Exec(w.t.Context(), sql).ReadAll()
	require.NoError(t, err)
	return string(results[0].Rows[0][0])
}

func TestNoCommandOrUpkeepRunsOneRolesCodeAsAnother(t *testing.T) {
	backups := t.TempDir()
	w := startWatch(t, dev.Options{Shards: 2, Routers: 1, Backups: &backup.Settings{Place: backups}, Settings: map[string]string{"autovacuum_naptime": "1s"}})
	w.placeTables()
	w.cascade()
	w.look()
	w.backUpAndRestore(backups)
	w.grow()
	w.keepUp()
	require.NoError(t, w.AwaitWhole(t.Context()))
	w.judge("the test")

	excused := slices.Concat(slices.Collect(maps.Values(unwatched))...)
	walk(rootCommand(), func(cmd *cobra.Command) {
		name := strings.TrimPrefix(cmd.CommandPath(), "zoneproof ")
		covers := func(excuse string) bool {
			return excuse == name || strings.HasSuffix(excuse, " ") && strings.HasPrefix(name, excuse)
		}
		if cmd.Runnable() && !w.ran[cmd.CommandPath()] && !slices.ContainsFunc(excused, covers) {
			t.Errorf("zoneproof %s has not run beside the tenant's code: run it here, or say in unwatched why it need not", name)
		}
	})
}

func TestALoadRunsEachRolesCodeAsThatRole(t *testing.T) {
	w := startWatch(t, dev.Options{Shards: 2, Routers: 1})
	w.placeTables()
	w.cascade()
	dump, err := w.command("dump").Output()
	require.NoError(t, err)
	w.sql("DROP SCHEMA tenant CASCADE; DROP TABLE events, buyers, lands, claims")
	load := w.command("load")
	load.Stdin = bytes.NewReader(dump)
	output, err := load.CombinedOutput()
	require.NoError(t, err, "%s", output)
	notes := w.notes()
	require.NotEmpty(t, notes)
	for n := range notes { // TestATenantsCodeGainsNothingByALoad has the rights of a load's deputies
		assert.Regexp(t, "^(tenant|zoneproof_load_.*)$", n.role, n.place)
	}
}

func (w *watch) placeTables() {
	for _, call := range []string{
		"shard_table('events', 'k')", "shard_table('tenant.orders', 'k')", "shard_table('tenant.tickets', 'k')",
		"shard_table('tenant.parts', 'k')", "shard_table('tenant.unparted', 'k')", "shard_table('tenant.labels', 'k')",
		"reference_table('lands')", "reference_table('tenant.towns')", "reference_table('tenant.towns')",
		"global_index('tenant.orders', 'number')", "global_index('tenant.parts', 'number')", "global_index('tenant.unparted', 'number')",
		"global_index('tenant.parts', 'code')", "drop_global_index('tenant.parts', 'code')", "use_all_alphabets()",
	} {
		w.sql("SELECT zoneproof." + call)
	}
	w.sql("CREATE UNIQUE INDEX ON tenant.tickets (number)", "SELECT zoneproof.check_constraints('tenant.tickets')")
}

// cascade writes only the owner's own tables.
func (w *watch) cascade() {
	w.sql("UPDATE buyers SET k = 20 WHERE k = 2", "DELETE FROM buyers WHERE k = 3", "DELETE FROM lands WHERE k = 4",
		"CREATE TABLE claims (ticket bigint REFERENCES tenant.tickets (number))", "INSERT INTO claims VALUES (20)")
}

func (w *watch) look() {
	w.run("status", "SHARD")
	w.run("top --json", "format")
	w.run("dump", "tenant.orders")
	w.run("dump --live", "tenant.orders")
	follow := w.command("changes --shard 0 --snapshot")
	follow.Stderr = w.t.Output()
	lines, err := follow.StdoutPipe()
	require.NoError(w.t, err)
	require.NoError(w.t, follow.Start())
	for scanner := bufio.NewScanner(lines); !strings.Contains(scanner.Text(), "public.claims"); { // the newest table comes last
		require.True(w.t, scanner.Scan(), "the snapshot ended early")
	}
	require.NoError(w.t, follow.Process.Kill())
	require.Error(w.t, follow.Wait())
	w.judge("a snapshot")
}

// backUpAndRestore also has a shard do all that follows a vouch.
func (w *watch) backUpAndRestore(place string) {
	w.run("backup", "")
	w.run("backup verify --shard 1 --restore "+place, "")
	w.run("backup expire --backups "+place, "")
	seats := w.Kill("node:1a", "node:1b", "node:1c")
	w.Wipe(seats...)
	w.Start(seats...)
	w.run("vouch --zone a --dry-run", "")
	// A restore goes on if its answer is lost, and is refused when it is repeated.
	const restore = "backup restore-shard --shard 1"
	var lost bool
	require.EventuallyWithT(w.t, func(t *assert.CollectT) {
		printed, err := w.command(restore).CombinedOutput()
		lost = lost || strings.Contains(string(printed), "node:1a did not answer")
		if !lost || !strings.Contains(string(printed), "its disk has data") || w.Process("node:1a").Role != wire.Primary {
			require.NoError(t, err, string(printed))
		}
	}, patience, poll, restore)
	w.judge(restore)
	w.Steady()
	w.sql("SELECT zoneproof.reference_table('lands')", "SELECT zoneproof.reference_table('tenant.towns')",
		"SELECT zoneproof.check_constraints('tenant.tickets')", "SELECT zoneproof.check_constraints('claims')", "SELECT zoneproof.sweep_global_indexes()")
}

func (w *watch) grow() {
	const hold = " --max-hold 5s"
	w.StartShard()
	w.run("join --shard 2"+hold, "")
	w.run("isolate --table tenant.orders --key 1 --to 2"+hold, "")
	w.run("split --shard 0 --to 2 --share 0.2"+hold, "")
	w.run("merge --shard 1 --to 2"+hold, "")
	w.run("rebalance --check", "")
	w.run("moves", "")
}

func (w *watch) keepUp() {
	for shard := range w.Shards() {
		require.EventuallyWithT(w.t, func(t *assert.CollectT) { // a migration gives way to any lock
			w.beneath(t, shard, "UPDATE zoneproof.revisions SET digest = 'of another build' RETURNING 1")
			conn, err := devtest.ConnectBeneath(w.t.Context(), w.Primary(shard))
			require.NoError(t, err)
			defer func() { _ = conn.Close(w.t.Context()) }()
			require.NoError(t, schema.Migrate(w.t.Context(), conn))
		}, patience, poll)
	}
	w.judge("a migration")
	w.sql("CREATE ROLE newcomer", "VACUUM (FULL, ANALYZE) tenant.orders, tenant.parts, tenant.towns", "REINDEX SCHEMA tenant")

	w.run("switchover --shard 2", "")
	require.EventuallyWithT(w.t, func(t *assert.CollectT) {
		require.Equal(t, "t", w.beneath(t, 2, "SELECT vacuum_count > 0 FROM pg_stat_user_tables WHERE relname = 'orders'"))
	}, patience, poll)
	w.judge("a new primary's vacuum")

	w.beneath(w.t, 0, "UPDATE pg_collation SET collversion = 'old' WHERE collprovider = 'i' RETURNING 1")
	w.beneath(w.t, 0, "SELECT pg_switch_wal()") // which flushes that
	w.Start(w.Kill("node:0a", "node:0b", "node:0c")...)
	w.run("refresh-collations", "rebuilt")
}
