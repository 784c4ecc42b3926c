package release

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/link"
)

// The part holds a lock that the migration needs, and only a router can settle it.
func TestThisBuildOpensAClusterThatWasStoppedAmidACommit(t *testing.T) {
	t.Parallel()
	eachRelease(t, func(t *testing.T, r release) {
		c := &cluster{t: t, binary: binaryOf(t, r.commit), dir: t.TempDir()}
		c.up()
		run(t, c.binary, "dev", "kill", "--dir", c.dir, "router:0", "router:1", "router:2")
		primary, _ := c.shards()[1].Primary()
		conn, err := devtest.ConnectBeneath(t.Context(), primary)
		require.NoError(t, err)
		require.NoError(t, conn.Exec(t.Context(), "BEGIN; LOCK zoneproof.ddl IN ROW EXCLUSIVE MODE; PREPARE TRANSACTION 'zoneproof/1:0:LEFT'").Close())
		require.NoError(t, conn.Close(t.Context()))
		c.down()
		c.binary = devtest.Binary(t)
		c.up()
		c.query("CREATE TABLE afterwards ()")
	})
}

// An open transaction puts off the migration of shard 0 alone.
func TestDDLIsToldToRetryWhileOnlySomeShardsAreMigrated(t *testing.T) {
	t.Parallel()
	eachUpgradable(t, defineBetweenMigrations)
}

func defineBetweenMigrations(t *testing.T, r release) {
	u := newUpgrade(t, binaryOf(t, r.commit))
	u.up()
	u.binary = binaryOf(t, r.commit)
	for shard := range shards {
		u.lead(shard, "b")
	}
	u.blockMigration()
	obstacle := u.conn
	u.restart("a", devtest.Binary(t))
	u.await(func(found [shards]dev.Shard) bool { return found[1].Whole() })
	u.connect(0)
	_, err := u.conn.Exec(t.Context(), "CREATE TABLE early ()")
	require.ErrorContains(t, err, "migrated only some shards (SQLSTATE 40001)")
	require.NoError(t, obstacle.Close(t.Context()))
	u.awaitWhole()
	u.query("CREATE TABLE early ()")
}

// A rolling upgrade that skips a release must halt with nothing changed.
func TestANodeDoesNotStartBesideAnOlderRelease(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	older := binaryOf(t, release031.commit)
	u := newUpgrade(t, older)
	u.up()
	u.binary = older
	u.lead(0, "b")
	node := u.shards()[0][0]
	u.dev("kill", node.Name)
	list := func() string { return run(t, "find", node.DataDir, "-type", "f", "-printf", `%p %s %T@\n`) }
	before := list()
	u.install(devtest.Binary(t))
	// That command succeeds if it sees the node listen, which comes just before the refusal.
	_ = exec.CommandContext(t.Context(), older, "dev", "start", node.Name, "--dir", u.dir).Run()
	u.await(func(found [shards]dev.Shard) bool {
		return found[0][0].PID == 0 && strings.Contains(dev.LogTail(node.Log, 5), link.ErrTooOld.Error())
	})
	require.Equal(t, before, list())
	u.install(older)
	u.dev("start", node.Name)
	u.lead(0, "a")
}
