package release

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/control/controltest"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/postgres"
)

const holdsRows = "SELECT hold_rows FROM zoneproof.decoders WHERE hold_rows"

// beneath repeats a query on a seat's own PostgreSQL until it gives a value.
func (u *upgrade) beneath(shard, zone int, sql string) (value string) {
	require.Eventually(u.t, func() bool {
		conn, err := devtest.ConnectBeneath(u.t.Context(), u.shards()[shard][zone])
		if err != nil {
			return false
		}
		defer func() { _ = conn.Close(u.t.Context()) }()
		rows := conn.ExecParams(u.t.Context(), sql, nil, nil, nil, nil).Read().Rows
		if len(rows) > 0 {
			value = string(rows[0][0])
		}
		return value != ""
	}, controltest.Patience, 50*time.Millisecond, sql)
	return value
}

// stopDecodingAQueue upgrades a cluster that has a deferrable key, and stops the walsender of shard 0's primary, which is in zone a.
func stopDecodingAQueue(t *testing.T) (u *upgrade, walsender int) {
	requireHistory(t)
	released, current := binaryOf(t, releases[0].commit), devtest.Binary(t)
	u = newUpgrade(t, released)
	u.up()
	u.binary = released
	u.wakeWalsendersOf(released)
	u.insist("CREATE TABLE queue (place int PRIMARY KEY DEFERRABLE, price int)")
	u.insist("INSERT INTO queue VALUES (1, 0)")
	for _, zone := range []string{"a", "b", "c"} {
		u.restart(zone, current)
	}
	u.lead(0, "a")
	u.await(func(found [shards]dev.Shard) bool { return found[0].Whole() && found[0][0].Role == "primary" })
	u.connect(0)
	u.beneath(0, 0, holdsRows)

	walsender, err := strconv.Atoi(u.beneath(0, 0, "SELECT active_pid FROM pg_replication_slots WHERE slot_name = '"+postgres.Slot+"'"))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(walsender, syscall.SIGSTOP))
	return u, walsender
}

// Release 0.1.0 would resume a transaction by the number of its lines, so it must decode none for which it has others.
func TestARollbackChangesNoLinesOfADeferrableKey(t *testing.T) {
	t.Parallel()
	u, walsender := stopDecodingAQueue(t)
	released, current := u.binary, devtest.Binary(t)
	u.insist("UPDATE queue SET place = 2")
	u.restart("c", released)
	u.await(func(found [shards]dev.Shard) bool { return found[0][2].CaughtUp })
	said, err := exec.Command(current, "switchover", "--url", u.urls[0], "--shard", "0", "--to", "c").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), "a seat of release 0.1.0 has yet to copy")
	require.False(t, u.shards()[0].Whole(), "a rollback must not go on")
	require.NoError(t, syscall.Kill(walsender, syscall.SIGCONT))

	u.awaitWhole()
	u.insist("UPDATE queue SET place = 3, price = 1")
	u.stream(0, 1) // this build has decoded it
	u.lead(0, "c")
	u.insist("UPDATE queue SET place = 4, price = 2")
	require.Equal(t, []string{`"insert"`, `"delete"`, `"insert"`, `"rows_changed":true`, `"update"`, `"update"`},
		regexp.MustCompile(`"(insert|update|delete)"|"rows_changed":true`).FindAllString(u.stream(0, 2), -1))
}

// Only the lost primary had decoded the update, and a consumer had its first line. No primary of this build hears of the rollback.
func TestAFailoverToARolledBackSeatLosesNoRowUnawares(t *testing.T) {
	t.Parallel()
	u, walsender := stopDecodingAQueue(t)
	u.dev("kill", "node:0b") // so that it can't win
	u.insist("UPDATE queue SET place = 2")
	u.dev("kill", "node:0c")
	require.NoError(t, syscall.Kill(walsender, syscall.SIGCONT))
	logs := filepath.Join(u.shards()[0][0].DataDir, "changes", "*.log")
	var deleted changes.Line
	require.Eventually(t, func() bool {
		files, _ := filepath.Glob(logs)
		for _, file := range files {
			text, _ := os.ReadFile(file)
			if deleted = regexp.MustCompile(`.*"op":"delete".*\n`).Find(text); deleted != nil {
				return true
			}
		}
		return false
	}, controltest.Patience, 50*time.Millisecond)
	u.dev("kill", "node:0a")

	u.dev("start", "node:0b")
	u.install(u.binary)
	u.dev("start", "node:0c")
	u.await(func(found [shards]dev.Shard) bool { return found[0][2].Role == "primary" })
	u.connect(2)
	u.insist("INSERT INTO queue VALUES (3, 1)")
	awaitLines := func(after string) (err error) {
		for lines := ""; err == nil && lines == ""; { // a source that fails gives an error within seconds
			err = u.conn.QueryRow(t.Context(), "SELECT * FROM zoneproof.changes(0, $1)", after).Scan(&after, &lines)
		}
		return err
	}
	// Once the release decodes, the line is in the WAL, and so comes before the next row.
	require.Eventually(t, func() bool { return awaitLines(string(deleted.PositionText())) == nil }, controltest.Patience, 50*time.Millisecond)
	u.insist("INSERT INTO queue VALUES (4, 2)")
	require.Regexp(t, `"place":2|"rows_changed":true`, u.streamAfter(0, string(deleted.PositionText()), 2), "the row never comes to its new key")

	t.Log("while the line can't be written, the release decodes nothing")
	lock, err := devtest.ConnectBeneath(t.Context(), u.shards()[0][2])
	require.NoError(t, err)
	defer func() { _ = lock.Close(t.Context()) }()
	require.NoError(t, lock.Exec(t.Context(), "BEGIN; LOCK zoneproof.decisions IN SHARE MODE").Close())
	u.beneath(0, 2, "SELECT 1 FROM zoneproof.hold_rows(true)")
	require.Equal(t, "40001", pgsql.State(awaitLines("snapshot")))
	require.NoError(t, lock.Exec(t.Context(), "COMMIT").Close())
	require.Eventually(t, func() bool { return awaitLines("snapshot") == nil }, controltest.Patience, 50*time.Millisecond)
}
