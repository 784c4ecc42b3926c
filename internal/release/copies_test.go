package release

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/restore"
	"zoneproof/internal/backup/store"
	"zoneproof/internal/control/controltest"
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
		awaitRestorable(t, backups, shards+1, written)
		c.down()
		requireWhole := func(what string) {
			t.Log(what)
			require.Equal(t, rows, c.rows())
			c.requireKeysFindRows()
			if r.revision >= 5 {
				c.requireRulesHold()
			}
			if r.revision >= 6 {
				c.requireJobsCarryOn()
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

// awaitRestorable reads the backups as a restore will. Release 0.3.0's `status` can name a moment before an added shard's first base backup.
func awaitRestorable(t *testing.T, backups string, shardCount int, moment time.Time) {
	require.EventuallyWithT(t, func(poll *assert.CollectT) {
		from, founders, err := store.OpenCluster(t.Context(), backup.Source{Place: backups})
		require.NoError(poll, err)
		survey, err := restore.SurveyCluster(t.Context(), from, founders)
		require.NoError(poll, err)
		require.Len(poll, survey, shardCount)
		newest, err := survey.Newest()
		require.NoError(poll, err)
		require.Greater(poll, newest.Time(), moment)
	}, 2*controltest.Patience, 200*time.Millisecond)
}
