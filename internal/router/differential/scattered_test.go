package differential

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/mover"
	"zoneproof/internal/topology"
)

var scattered = flag.Bool("scattered", false, "first move parts of each shard's range to the others; tests that count on a key's founding shard then fail")

// scatter leaves each shard with several ranges, if the flag asks for that.
func (s servers) scatter(t testing.TB) {
	const pieces = 6
	router, shards := admin.Remote(s.URL(0)), s.Options().Shards
	for from := 0; *scattered && shards > 1 && from < shards; from++ {
		width := topology.EvenStart(1, shards) / pieces
		for piece := 1; piece < pieces; piece += 2 {
			first, to := topology.EvenStart(from, shards)+uint64(piece)*width, (from+1+piece/2%(shards-1))%shards
			report, err := router.Move(t.Context(), fmt.Sprintf("move_hashes(%d, %d, '%s')", from, to, owners.Range{First: first, Last: first + width - 1}))
			require.NoError(t, err)
			move, err := router.Follow(t.Context(), report.Moves[0], func(mover.Status) {})
			require.NoError(t, err)
			require.True(t, move.Complete(), "%s", move)
		}
	}
}
