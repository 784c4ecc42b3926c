package release

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/stop"
)

func TestTheReleaseTakesOverFromAnUpgradedPrimaryThatReadsItsData(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	u := newUpgrade(t, binaryOf(t, releases[len(releases)-1].commit))
	u.up("--shards=2", "--services=false")
	u.insist("CREATE TABLE notes ()")
	u.restartOnly("node:0a", devtest.Binary(t))
	running, err := dev.Open(u.dir)
	require.NoError(t, err)
	var primary dev.Process
	for { // a starved machine may move the lead
		u.lead(0, "a")
		u.awaitWhole()
		u.dev("kill", "node:0c")
		require.NoError(t, running.BeSteady())
		u.connect(1)
		u.insist("INSERT INTO notes DEFAULT VALUES")
		if primary, _ = u.shards()[0].Primary(); primary.Name == "node:0a" {
			break
		}
		u.dev("start", "node:0c")
	}
	u.dev("kill", primary.Name)
	databases, _ := filepath.Glob(filepath.Join(primary.DataDir, "postgres", "data", "base", "[0-9]*"))
	require.NotEmpty(t, databases)
	ballast := filepath.Join(databases[0], "999999999") // a seat with little data reads it first in any case
	require.NoError(t, os.WriteFile(ballast, nil, 0o666))
	require.NoError(t, os.Truncate(ballast, 256<<20))

	next, _ := devtest.StopAllAt(t, running, stop.BeforeInspection)
	u.dev("start", primary.Name)
	next()
	_, err = u.conn.Exec(t.Context(), "TABLE notes")
	knownbug.Expect(t, "old-replica-waits-for-a-crashed-primary", err, "40001")
}
