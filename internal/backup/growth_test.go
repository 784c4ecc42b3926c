package backup_test

import (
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
	o := start(t, backup.Source{}, dev.Options{Shards: 2})
	before, router := o.kept(o.write(1)), admin.Remote(o.URL(2))
	o.StartShard()
	require.NoError(t, router.Join(t.Context(), 2, "5s"))
	report, err := router.Move(t.Context(), "isolate('notes', 1, 2, max_hold => '5s')")
	require.NoError(t, err)
	_, err = router.Follow(t.Context(), report.Moves[0], func(mover.Status) {})
	require.NoError(t, err)
	// A shard of this number has the same LSNs in a cluster that this one might be the restore of.
	flushed, err := wal.ParseLSN(string(o.beneath(o.Primary(2), "SELECT pg_current_wal_flush_lsn() - 8")[0][0]))
	require.NoError(t, err)
	_, err = o.conn.Exec(t.Context(), "SELECT * FROM zoneproof.changes(2, $1, 'moves')", changes.Position{Commit: flushed}.String())
	require.Equal(t, calls.CodeGone, pgsql.State(err), err)
	o.backUp(false)
	require.Equal(t, 3, o.requireRestored(o.kept(o.write(2)), 1, 2).Shards())
	require.Equal(t, 2, o.requireRestored(before, 1).Shards())
}
