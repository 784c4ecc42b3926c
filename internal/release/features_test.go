package release

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/controltest"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
)

// The cluster begins on 0.3.1, and so has definitions that later releases would refuse.
func TestFeaturesThroughAnUpgradeARollbackAndARestore(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	released, current := binaryOf(t, previous().commit), devtest.Binary(t)
	backups, dump := t.TempDir(), filepath.Join(t.TempDir(), "dump.sql")
	u := newUpgrade(t, binaryOf(t, release031.commit))
	u.up("--shards", strconv.Itoa(shards), "--backups", backups)
	u.operate("drills", "pause")
	const wake = "CREATE OR REPLACE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "
	u.insist("CREATE TABLE jobs (k int PRIMARY KEY, payer int)")
	u.insist("SELECT zoneproof.shard_table('jobs', 'k')")
	u.insist(wake + "NOTIFY jobs; RETURN NULL; END $$")
	u.insist("CREATE TRIGGER wake AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION wake()")
	u.insist("INSERT INTO jobs VALUES (1, 1)")
	u.insist("CREATE ROLE clerk; GRANT clerk TO CURRENT_USER")
	u.insist("CREATE TABLE numbered (object oid CHECK (object < 100000))") // this release would refuse that
	require.Equal(t, []string{"wake()"}, u.query(changelogsQuery(t)))

	t.Log("the previous release uses its features")
	u.down()
	u.install(released)
	u.up("--shards", strconv.Itoa(shards))
	u.requireRefused("INSERT INTO jobs VALUES (2, 2)")
	u.insist(wake + "PERFORM pg_notify('jobs', new.k::text); RETURN NULL; END $$")
	u.insist("CREATE TABLE halls AS SELECT generate_series(1, 3) AS id")
	u.insist("CREATE MATERIALIZED VIEW open_halls AS TABLE halls")
	u.insist("CREATE EXTENSION bloom; CREATE INDEX ON jobs USING bloom (payer)")
	u.insist("SELECT zoneproof.global_index('jobs', 'payer', async => true)")
	u.insist(storeSetting)

	t.Log("only shard 0 is migrated")
	u.restartOnly("node:0a", current)
	u.awaitWhole()
	u.restartOnly("router:0", current)
	u.reconnect(0)
	u.requireStoredSetting()
	u.insist("SET ROLE clerk; RESET ROLE")
	u.insist("SET ROLE zoneproof_operator; SELECT zoneproof.status(); RESET ROLE") // by memberships that only the new node tells
	u.requireJobHeard(2)

	t.Log("new primaries, beside old routers")
	u.restart("a", current)
	u.lead(0, "a")
	u.lead(1, "a")
	for router := range 2 {
		u.reconnect(router)
		u.insist("SET ROLE clerk; RESET ROLE")
		u.insist("ALTER ROLE clerk VALID UNTIL '2100-01-01'")
	}
	u.requireJobHeard(3)

	t.Log("upgraded")
	u.restart("b", current)
	u.restart("c", current)
	u.awaitWhole()
	u.requireJobHeard(4)
	u.requireStoredSetting()

	t.Log("rolled back")
	for _, zone := range []string{"a", "b", "c"} {
		u.restart(zone, released)
	}
	u.awaitWhole()
	u.reconnect(0)
	u.requireStoredSetting()
	u.insist("INSERT INTO jobs SELECT n, n FROM generate_series(5, 10) n")
	u.requireJobsAndHalls(10)
	awaitRestorable(t, backups, shards, time.Now())
	u.down()

	t.Log("restored")
	u.binary, u.dir = current, t.TempDir()
	u.up("--restore", backups)
	u.requireJobHeard(11)
	u.requireStoredSetting()
	u.insist("CREATE SCHEMA attic; ALTER TABLE numbered SET SCHEMA attic")
	u.requireRefused("CREATE TABLE copied (LIKE attic.numbered INCLUDING ALL)")
	u.insist("DROP SCHEMA attic CASCADE")
	require.NoError(t, os.WriteFile(dump, []byte(run(t, current, "dump", "--url", u.urls[0])+"\n"), 0o600))

	t.Log("loaded")
	u.insist("DROP SCHEMA public CASCADE; CREATE SCHEMA public; ALTER DATABASE zoneproof RESET ALL")
	run(t, current, "load", "--url", u.urls[0], dump)
	u.requireJobHeard(12)
	u.requireStoredSetting()
	u.insist("INSERT INTO halls VALUES (4); REFRESH MATERIALIZED VIEW open_halls")
	require.Len(t, u.query("TABLE open_halls"), 4)
}

const storeSetting = "ALTER DATABASE zoneproof SET work_mem = '6MB'"

func (c *cluster) requireStoredSetting() {
	c.connect(0)
	require.Equal(c.t, []string{"6MB"}, c.query("SHOW work_mem"))
}

// changelogsQuery finds the functions that may notify.
func changelogsQuery(t *testing.T) string {
	text, err := os.ReadFile(filepath.Join(root, "CHANGELOG.md"))
	require.NoError(t, err)
	query := regexp.MustCompile(`SELECT oid::regprocedure FROM pg_proc[^;]*notify[^;]*`).Find(text)
	require.NotEmpty(t, query)
	return string(query)
}

// reconnect waits until a router that has just started has heard from every shard.
func (c *cluster) reconnect(router int) {
	require.Eventually(c.t, func() bool {
		conn, err := pgx.Connect(c.t.Context(), c.urls[router])
		return err == nil && conn.Close(c.t.Context()) == nil
	}, controltest.Patience, 50*time.Millisecond)
	c.connect(router)
	c.insist("SELECT FROM zoneproof.shards()")
}

func (c *cluster) requireRefused(statements ...string) {
	for _, sql := range statements {
		_, err := c.conn.Exec(c.t.Context(), sql)
		require.Equal(c.t, "0A000", pgsql.State(err), "%s: %v", sql, err)
	}
}

func (c *cluster) requireJobHeard(job int) {
	c.connect(0)
	listener := c.conn
	c.insist("LISTEN jobs")
	c.connect(0)
	c.insist(fmt.Sprintf("INSERT INTO jobs VALUES (%d, %[1]d)", job))
	heard, err := hear(c.t, listener)
	require.NoError(c.t, err)
	require.Equal(c.t, strconv.Itoa(job), heard)
	c.requireJobsAndHalls(job)
}

func (c *cluster) requireJobsAndHalls(jobs int) {
	require.Len(c.t, c.query("TABLE open_halls"), 3)
	require.Equal(c.t, []string{"t"}, c.query(`SELECT async FROM zoneproof.indexes WHERE "column" = 'payer' AND "table"::text ~ 'jobs'`))
	require.Len(c.t, c.query("SELECT indexname FROM pg_indexes WHERE indexdef LIKE '%USING bloom%'"), 1)
	c.query("SET zoneproof.read_from = 'replica'")
	for job := 1; job <= jobs; job++ {
		require.Equal(c.t, []string{strconv.Itoa(job)}, c.query("SELECT k FROM jobs WHERE payer = $1", job))
	}
	c.query("RESET zoneproof.read_from")
}

func hear(t *testing.T, listener *pgx.Conn) (payload string, _ error) {
	ctx, cancel := context.WithTimeout(t.Context(), controltest.Patience)
	defer cancel()
	heard, err := listener.WaitForNotification(ctx)
	if err != nil {
		return "", err
	}
	return heard.Payload, nil
}
