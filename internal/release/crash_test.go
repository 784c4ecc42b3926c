package release

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
)

func TestTheReleaseTakesOverFromAnUpgradedPrimaryThatReadsItsData(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	u := newUpgrade(t, binaryOf(t, previous().commit))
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
	killAhead(u, running, primary, u.shards()[0][1])
	databases, _ := filepath.Glob(filepath.Join(primary.DataDir, "postgres", "data", "base", "[0-9]*"))
	require.NotEmpty(t, databases)
	ballast := filepath.Join(databases[0], "999999999") // a seat with little data reads it first in any case
	require.NoError(t, os.WriteFile(ballast, nil, 0o666))
	require.NoError(t, os.Truncate(ballast, 256<<20))

	next, _ := devtest.StopAllAt(t, running, stop.BeforeInspection)
	u.dev("start", primary.Name)
	next()
	u.insist("INSERT INTO notes DEFAULT VALUES")
}

// killAhead kills a primary whose replica has a segment up to its switch, and nothing of the next.
func killAhead(u *upgrade, running *dev.Cluster, primary, replica dev.Process) {
	beneath := func(node dev.Process) *pgconn.PgConn {
		conn, err := devtest.ConnectBeneath(u.t.Context(), node)
		require.NoError(u.t, err)
		u.t.Cleanup(func() { _ = conn.Conn().Close() })
		return conn
	}
	writer, reader := beneath(primary), beneath(replica)
	next, lift := devtest.StopAllAt(u.t, running, stop.AfterSegment)
	defer lift()
	end := pgtest.Value(u.t, writer, "SELECT pg_logical_emit_message(false, 'test', '', true) FROM pg_switch_wal()")
	next()
	hasSegment := fmt.Sprintf("SELECT (lsn - '0/0') %% %d = 0 OR lsn >= '%s' FROM pg_last_wal_receive_lsn() lsn", wal.SegmentBytes, end)
	u.await(func([shards]dev.Shard) bool { return pgtest.Value(u.t, reader, hasSegment) == "t" })
	u.dev("kill", primary.Name)
}
