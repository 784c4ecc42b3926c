package release

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
)

func TestAnUpgradeSetsPositionsApartAndARollbackKeepsThem(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	released, current, backups := binaryOf(t, previous().commit), devtest.Binary(t), t.TempDir()
	u := newUpgrade(t, released)
	u.up("--shards", "2", "--backups", backups)
	u.operate("drills", "pause")
	u.insist("CREATE TABLE fares (k int, price int); SELECT zoneproof.shard_table('fares', 'k')")
	key := u.query("SELECT min(k) FROM generate_series(1, 99) AS k WHERE zoneproof.shard_of(k) = 1")[0]
	// sell returns all of shard 1's lines, and the position of the last.
	sell := func(price int) (lines string, last changes.Position) {
		u.reconnect(0)
		u.insist(fmt.Sprintf("INSERT INTO fares VALUES (%s, %d)", key, price))
		lines = u.stream(1, price)
		change, err := changes.LastLine([]byte(lines)).Decode()
		require.NoError(t, err)
		return lines, change.Position
	}
	restartAll := func(binary string) {
		for _, zone := range []string{"a", "b", "c"} {
			u.restart(zone, binary)
		}
		u.lead(1, "b")
		u.lead(1, "a")
	}
	awaitRestorable(t, backups, 2, time.Now())
	before, old := sell(1)

	restartAll(current)
	after, apart := sell(2)
	require.True(t, strings.HasPrefix(after, before), after)
	require.Equal(t, after[len(before):], u.streamAfter(1, old.String(), 2))
	require.EqualValues(t, 1, apart.Commit>>44)
	_, err := u.conn.Exec(t.Context(), "SELECT * FROM zoneproof.changes($1, $2)", 0, apart.String())
	require.Equal(t, "22023", pgsql.State(err), err)
	awaitRestorable(t, backups, 2, time.Now())

	restartAll(released)
	again, _ := sell(3)
	require.True(t, strings.HasPrefix(again, after), again)
	require.Equal(t, again[len(after):], u.streamAfter(1, apart.String(), 3))
	awaitRestorable(t, backups, 2, time.Now())
	spans, err := filepath.Glob(filepath.Join(backups, "*", "shard-1", "*", "head"))
	require.NoError(t, err)
	require.Len(t, spans, 1, "the backups have no gap")

	t.Run("with a line from before", func(t *testing.T) {
		knownbug.Expect(t, "shard-takes-another-shards-position", terse.Choose(old.Commit>>44 == 0, errors.New("an old line has a position in shard 0's range"), nil), "shard 0's range")
	})
}
