package release

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

func TestListenersAndConsumersCarryOnThroughARollback(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	released := binaryOf(t, previous().commit)
	u := newUpgrade(t, devtest.Binary(t))
	u.up()
	u.operate("drills", "pause")
	u.lead(0, "c")
	u.connect(2)
	listener := u.conn
	u.query("LISTEN sold")
	u.connect(2)
	u.insist("CREATE TABLE fares (price int)")

	u.awaitWhole()
	floor := filepath.Join(u.shards()[0][0].DataDir, "changes", "FFFFFFFFFFFFFFFF-FFFFFFFF.log")
	require.FileExists(t, floor)
	u.restartOnly("node:0a", released)
	u.awaitWhole()
	require.NoFileExists(t, floor, "that release may pass over notifications, and doesn't say so there")
	u.insist("INSERT INTO fares VALUES (1); NOTIFY sold, 'beside an old replica'")
	requireHeard := func(payload string) {
		heard, err := hear(t, listener)
		require.NoError(t, err)
		require.Equal(t, payload, heard)
	}
	requireHeard("beside an old replica")

	u.lead(0, "a")
	u.insist("INSERT INTO fares VALUES (2); NOTIFY sold, 'through an old decoder'")
	u.stream(0, 2)
	requireHeard("through an old decoder")
	u.lead(0, "c")
	u.insist("NOTIFY sold, 'afterwards'; INSERT INTO fares VALUES (3)")
	requireHeard("afterwards")

	before := u.stream(0, 3)
	require.Equal(t, 4, strings.Count(before, "\n"), before)
	u.restart("c", released)
	u.awaitWhole()
	u.connect(2)
	require.Equal(t, before, u.stream(0, 3))
}
