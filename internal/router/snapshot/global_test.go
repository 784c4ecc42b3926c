package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/wire"
)

// busyShard has begun another commit across shards by each request. It is its own round.
type busyShard struct {
	Statement
	cuts []wire.Cut
}

func (b *busyShard) Snapshot(cut wire.Cut) (Round, error) { return b.Follow(cut, nil) }

func (b *busyShard) Follow(cut wire.Cut, _ *footprint.Footprint) (Round, error) {
	b.cuts = append(b.cuts, cut)
	return b, nil
}

func (b *busyShard) Standings() []Standing {
	return []Standing{{Standing: &wire.Standing{Stamp: 1, Commits: wire.Commits{Epoch: 1, All: uint64(len(b.cuts))}}}}
}

func (*busyShard) EndReplyHolds(time.Duration) []wire.HeldReplies { return nil }
func (*busyShard) Skip() error                                    { return nil }

func TestAStatementOnOneShardTakesNoStamp(t *testing.T) {
	var shard busyShard
	reading := Reading{Statement: &shard, Counts: new(Counts), Shards: []int{0}, Rows: &footprint.Everything}
	round, err := reading.Take()
	require.NoError(t, err)
	require.Equal(t, []wire.Cut{{Quiet: true}}, shard.cuts)
	require.True(t, reading.Counts.MovedSince(0, round), "so that a lookup reads its index again")
}
