package backup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/changes"
	"zoneproof/internal/changes/calls"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/mover"
	"zoneproof/internal/wal"
)

func TestARestoreHasTheShardsOfItsMoment(t *testing.T) {
	t.Parallel()
	for _, founders := range []int{1, 2} {
		t.Run(fmt.Sprint(founders), func(t *testing.T) { restoreGrown(t, founders) })
	}
}

func restoreGrown(t *testing.T, founders int) {
	t.Parallel()
	o := start(t, backup.Source{}, dev.Options{Shards: founders})
	before, router := o.kept(o.write(1)), admin.Remote(o.URL(2))
	o.StartShard()
	require.NoError(t, router.Join(t.Context(), founders, admin.Joining{MaxHold: "5s"}))
	report, err := router.Move(t.Context(), fmt.Sprintf("isolate('notes', 1, %d, max_hold => '5s')", founders))
	require.NoError(t, err)
	_, err = router.Follow(t.Context(), report.Moves[0], func(mover.Status) {})
	require.NoError(t, err)
	// A shard of this number has the same LSNs in a cluster that this one might be the restore of.
	flushed, err := wal.ParseLSN(string(o.beneath(o.Primary(founders), "SELECT pg_current_wal_flush_lsn() - 8")[0][0]))
	require.NoError(t, err)
	_, err = o.conn.Exec(t.Context(), fmt.Sprintf("SELECT * FROM zoneproof.changes(%d, $1, 'moves')", founders), changes.Position{Commit: flushed}.String())
	require.Equal(t, calls.CodeGone, pgsql.State(err), err)
	o.backUp(false)
	require.Equal(t, founders+1, o.requireRestored(o.kept(o.write(2)), 1, 2).Shards())
	require.Equal(t, founders, o.requireRestored(before, 1).Shards())
}
