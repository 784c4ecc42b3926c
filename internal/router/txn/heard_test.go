package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestHeardIsNeverBeforeAShardsLastAnswer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var h heard
		var last [3]time.Time
		for i, shard := range rapid.SliceOf(rapid.IntRange(0, len(last)-1)).Draw(t, "shards") {
			last[shard] = time.Unix(int64(i), 0)
			h.note(shard, last[shard])
			for other, at := range last {
				require.False(t, h.from(other).Before(at))
				require.Equal(t, other == shard, h.from(other).Equal(last[shard]), "another shard's answer must not stop sharing")
			}
		}
	})
}
