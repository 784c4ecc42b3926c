package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
	"zoneproof/internal/wal"
)

func TestWhatOnlyItsOwnShardUnderstands(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	s.must("CREATE TABLE trail (k int, relid oid); SELECT zoneproof.shard_table('trail', 'k'); INSERT INTO trail SELECT generate_series(1, 20)")
	streams := []*tail{s.command("--url", s.URL(0), "--shard", "0"), s.command("--url", s.URL(0), "--shard", "1")}
	// As an audit trigger would, each shard stores its own number for a table.
	update := func(shard int, before, after string) changes.Change {
		conn, err := devtest.ConnectBeneath(t.Context(), s.Primary(shard))
		require.NoError(t, err)
		defer func() { _ = conn.Close(t.Context()) }()
		require.NoError(t, conn.Exec(t.Context(), before+"UPDATE public.trail SET relid = to_regclass('public.watched') WHERE k = (SELECT min(k) FROM public.trail);"+after).Close())
		for {
			if change := streams[shard].next(); change.Op == changes.Update {
				return change
			}
		}
	}

	t.Run("a position", func(t *testing.T) {
		// Two commits that each begin a segment of WAL have the same LSN, once the shard that is behind has caught up.
		var last [2]changes.Position
		lsn := func(shard int) wal.LSN { return last[shard].Commit % (1 << 32) }
		for tries := 0; tries == 0 || lsn(0) != lsn(1); tries++ {
			require.Less(t, tries, 50)
			behind := terse.Choose(lsn(0) < lsn(1), 0, 1)
			last[behind] = update(behind, "", "SELECT pg_switch_wal()").Position
		}
		conn := s.Connect(0)
		for shard := range last {
			const follow = "SELECT * FROM zoneproof.changes(%d, '%s', 'moves')"
			_, err := conn.Exec(t.Context(), fmt.Sprintf(follow, shard, last[1-shard]))
			require.Equal(t, "22023", pgsql.State(err), err)
			_, err = conn.Exec(t.Context(), fmt.Sprintf(follow, shard, last[shard]))
			require.NoError(t, err)
		}
	})
	t.Run("an OID", func(t *testing.T) {
		update(1, "SELECT lo_unlink(lo_create(0)) FROM generate_series(1, 999);", "") // which sets its numbers apart
		s.must("CREATE TABLE watched ()")
		var known uint32
		require.NoError(t, s.Connect(0).QueryRow(t.Context(), "SELECT 'watched'::regclass::oid").Scan(&known))
		var row struct {
			Relid uint32 `json:"relid,string"`
		}
		require.NoError(t, json.Unmarshal(update(1, "", "").After, &row))
		require.NotZero(t, row.Relid)
		knownbug.Limit(t, "limits-of-the-stream", terse.Choose(row.Relid == known, nil, errors.New("the line has shard 1's number")), "shard 1's")
	})
}
