package release

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/dev/devtest"
)

// The part holds a lock that the migration needs, and only a router can settle it.
func TestThisBuildOpensAClusterThatWasStoppedAmidACommit(t *testing.T) {
	t.Parallel()
	eachRelease(t, func(t *testing.T, commit, _ string) {
		c := &cluster{t: t, binary: binaryOf(t, commit), dir: t.TempDir()}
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
