package release

import (
	"os/exec"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/controltest"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/postgres"
)

// Release 0.1.0 would resume a transaction by the number of its lines, so it must decode none for which it has others.
func TestARollbackChangesNoLinesOfADeferrableKey(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	released, current := binaryOf(t, releases[0].commit), devtest.Binary(t)
	u := newUpgrade(t, released)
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
	beneath := func(sql string) (value string) {
		require.Eventually(t, func() bool {
			conn, err := devtest.ConnectBeneath(t.Context(), u.shards()[0][0])
			if err != nil {
				return false
			}
			defer func() { _ = conn.Close(t.Context()) }()
			rows := conn.ExecParams(t.Context(), sql, nil, nil, nil, nil).Read().Rows
			if len(rows) > 0 {
				value = string(rows[0][0])
			}
			return value != ""
		}, controltest.Patience, 50*time.Millisecond, sql)
		return value
	}
	beneath("SELECT hold_rows FROM zoneproof.decoders WHERE hold_rows")

	walsender, err := strconv.Atoi(beneath("SELECT active_pid FROM pg_replication_slots WHERE slot_name = '" + postgres.Slot + "'"))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(walsender, syscall.SIGSTOP))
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
