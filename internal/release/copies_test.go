package release

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/controltest"
	"zoneproof/internal/health"
	"zoneproof/internal/lab/dev/devtest"
)

// The release adds a shard and moves rows to it first, since that changes what all three hold.
func TestThisBuildOpensAGrownClusterWithItsBackupsAndDump(t *testing.T) {
	t.Parallel()
	eachSince(t, 4, func(t *testing.T, r release) { // earlier ones neither grow nor back up
		backups, dump := t.TempDir(), filepath.Join(t.TempDir(), "dump.sql")
		c := &cluster{t: t, binary: binaryOf(t, r.commit), dir: t.TempDir()}
		c.up("--shards", strconv.Itoa(shards), "--backups", backups)
		c.runScript(r.script())
		run(t, c.binary, "dev", "add-shard", "--dir", c.dir)
		run(t, c.binary, "isolate", "--url", c.urls[0], "--table", "seats", "--key", "7", "--to", strconv.Itoa(shards))
		c.query("UPDATE seats SET price = 101")
		written, rows := time.Now(), c.rows()
		require.NoError(t, os.WriteFile(dump, []byte(run(t, c.binary, "dump", "--url", c.urls[0])+"\n"), 0o600))
		c.awaitRestorable(written)
		c.down()
		requireWhole := func(what string) {
			t.Log(what)
			require.Equal(t, rows, c.rows())
			c.requireKeysFindRows()
			if r.revision >= 5 {
				c.requireRulesHold()
			}
		}

		original := c.dir
		c.binary, c.dir = devtest.Binary(t), t.TempDir()
		c.up("--restore", backups)
		requireWhole("the backups")
		c.query("DROP SCHEMA public CASCADE")
		c.query("CREATE SCHEMA public")
		run(t, c.binary, "load", "--url", c.urls[0], dump)
		requireWhole("the dump")
		c.down()

		c.dir = original
		c.up("--backups", backups)
		requireWhole("the data")
		require.Equal(t, []string{strconv.Itoa(shards)}, c.query("SELECT zoneproof.shard_of(7::bigint)"))
	})
}

func (c *cluster) awaitRestorable(moment time.Time) {
	for deadline := time.Now().Add(2 * controltest.Patience); ; time.Sleep(200 * time.Millisecond) {
		var status health.Cluster
		require.NoError(c.t, json.Unmarshal([]byte(run(c.t, c.binary, "status", "--url", c.urls[0], "--json")), &status))
		if status.Backups != nil && status.Backups.Newest.Time().After(moment) {
			return
		}
		require.True(c.t, time.Now().Before(deadline), "%+v", status.Backups)
	}
}
