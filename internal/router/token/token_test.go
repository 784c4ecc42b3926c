package token_test

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zoneproof/internal/router/token"
	"zoneproof/internal/topology"
	"zoneproof/internal/wal"
)

const shards = 256

func codec(cluster string, settled wal.LSN) *token.Codec {
	t := &topology.Topology{Cluster: cluster, Shards: make([]topology.Shard, shards)}
	return token.NewCodec(t, func(int) wal.LSN { return settled })
}

func TestMergedTokenCoversBothSides(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		positions := rapid.MapOf(rapid.IntRange(0, shards-1), rapid.Uint64())
		here, there := positions.Draw(t, "here"), positions.Draw(t, "there")
		var ours, theirs token.Token
		for shard := range shards {
			ours.Add(shard, wal.LSN(here[shard]))
			theirs.Add(shards-1-shard, wal.LSN(there[shards-1-shard]))
		}
		text := codec("one", 0).Encode(&theirs)
		require.Regexp(t, `^[A-Za-z0-9_-]+$`, text)
		require.NoError(t, codec("one", 0).Merge(&ours, text))
		for shard := range shards {
			require.EqualValues(t, max(here[shard], there[shard]), ours.After(shard))
		}
	})
}

func TestSettledEntriesAreDropped(t *testing.T) {
	var written, read token.Token
	require.True(t, written.Add(1, 500))
	require.True(t, written.Add(2, 501))
	require.False(t, written.Add(2, 400))
	require.NoError(t, codec("one", 0).Merge(&read, codec("one", 500).Encode(&written)))
	require.Zero(t, read.After(1))
	require.EqualValues(t, 501, read.After(2))
	read.Reset()
	require.Zero(t, read.After(2))
}

func TestTokenForEveryShardFitsACookie(t *testing.T) {
	var written token.Token
	for shard := range shards {
		written.Add(shard, 1<<48)
	}
	require.Less(t, len(codec("one", 0).Encode(&written)), 4000)
}

func TestBadTokensAreRefusedWhole(t *testing.T) {
	var written token.Token
	written.Add(3, 0x1234567)
	good := codec("one", 0).Encode(&written)
	bad := []string{
		"nonsense", good + "A", strings.Repeat("A", 1<<20),
		codec("two", 0).Encode(&written), codec("two", 0).Encode(&token.Token{}),
		sealed([]byte{3, 9, 0x80}), sealed([]byte{3, 9, 0x80, 0x02, 9}),
	}
	for i := range len(good) - 1 {
		bad = append(bad, good[:i+1], good[:i]+string(good[i]^1)+good[i+1:])
	}
	for _, text := range bad {
		var read token.Token
		var refusal *pgconn.PgError
		require.ErrorAs(t, codec("one", 0).Merge(&read, text), &refusal, text)
		require.Equal(t, "22023", refusal.Code)
		require.Zero(t, read.After(3))
	}
	require.NoError(t, codec("one", 0).Merge(&written, ""))
}

// sealed puts any entries in a valid envelope of cluster "one".
func sealed(entries []byte) string {
	raw := append(binary.BigEndian.AppendUint32([]byte{1}, crc32.ChecksumIEEE([]byte("one"))), entries...)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw)))
}

func FuzzMerge(f *testing.F) {
	f.Add([]byte{3, 9, 1, 0xff, 0x01})
	c := codec("one", 0)
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, text := range []string{string(data), sealed(data)} {
			var read, again token.Token
			if c.Merge(&read, text) == nil {
				require.NoError(t, c.Merge(&again, c.Encode(&read)))
				require.Equal(t, c.Encode(&read), c.Encode(&again))
			}
		}
	})
}
