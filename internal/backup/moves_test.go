package backup_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/mover"
	"zoneproof/internal/stop"
	"zoneproof/internal/wire"
)

// The storage is away from before the move until its target has lost all three disks.
func TestARestoredShardGetsBackTheRowsThatHadMovedToIt(t *testing.T) {
	t.Parallel()
	o := start(t, backup.Source{}, dev.Options{Shards: 2})
	router, away := admin.Remote(o.URL(2)), o.to.Place+".away"
	key := o.idsOf(o.Shards(), 1)[1][0]
	o.exec("CREATE TABLE lines (k bigint, n bigint, buyer text, PRIMARY KEY (k, n))", "SELECT zoneproof.shard_table('lines', 'k')",
		"SELECT zoneproof.global_index('lines', 'buyer')", fmt.Sprintf("INSERT INTO lines SELECT %d, n, repeat('x', 1000) FROM generate_series(1, 600) n", key))
	o.kept(time.Now())
	o.WaitWhole()
	require.NoError(t, os.Rename(o.to.Place, away))
	o.await(func(b *wire.Backups) bool { return b.Problem != "" })

	reached := o.StopAt(stop.AfterCopy)
	report, err := router.Move(t.Context(), fmt.Sprintf("isolate('lines', %d, 0, max_hold => '5s')", key))
	require.NoError(t, err)
	release := reached()
	o.exec(fmt.Sprintf("DELETE FROM lines WHERE k = %d AND n > 500", key), fmt.Sprintf("UPDATE lines SET buyer = 'late' WHERE k = %d AND n = 7", key))
	release()
	move, err := router.Follow(t.Context(), report.Moves[0], func(mover.Status) {})
	require.NoError(t, err)
	require.True(t, move.Complete(), "%s", move)
	o.beneath(o.Primary(1), "UPDATE zoneproof.consignments SET since = since - interval '2 days'")
	time.Sleep(11 * time.Second) // every router has tried to release it

	o.Start(o.Wipe(o.Kill(seatsOfShard0...)...)...)
	require.NoError(t, os.Rename(away, o.to.Place))
	eventually := func(check func(*assert.CollectT)) {
		require.EventuallyWithT(t, check, 2*time.Minute, 200*time.Millisecond)
	}
	eventually(func(c *assert.CollectT) {
		_, err := router.RestoreShard(t.Context(), 0, "")
		assert.NoError(c, err)
	})
	o.AwaitWritable(2, 0)
	o.conn = o.Connect(2)
	eventually(func(c *assert.CollectT) {
		_, err := o.conn.Exec(t.Context(), "TABLE lines")
		assert.NoError(c, err)
	})
	require.Equal(t, []int64{500}, readNumbers(t, o.conn, "SELECT count(*) FROM lines"))
	require.Equal(t, []int64{7}, readNumbers(t, o.conn, "SELECT n FROM lines WHERE buyer = 'late'"))
	var after, lines string
	eventually(func(c *assert.CollectT) {
		assert.NoError(c, o.conn.QueryRow(t.Context(), "SELECT * FROM zoneproof.changes(0, $1, 'moves')", after).Scan(&after, &lines, nil))
		assert.True(c, strings.Contains(lines, `"tenure":1,"moved":{"from":1,"to":0,"step":1}`), "the inserts must sort after the source's deletes")
	})
	for shard := range 2 {
		eventually(func(c *assert.CollectT) {
			assert.Empty(c, o.beneath(o.Primary(shard), "SELECT number FROM zoneproof.consigned_pieces"), "the backups have the rows now")
		})
	}
}
