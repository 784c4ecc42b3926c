package store

import (
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup/store/storetest"
)

func TestOnlyVersionsThatWereHiddenBeforeTheHorizonAreRemoved(t *testing.T) {
	const head, removed, overwritten, recent, another = "shard-1/a/head/1", "shard-1/a/wal/1", "shard-1/a/wal/2", "shard-1/a/wal/3", "shard-10/witness"
	s, ctx := open(t, storetest.Start(t).Place, newKey(t)), t.Context()
	b := s.medium.(*bucket)
	require.NoError(t, s.Prepare(ctx))
	require.NoError(t, b.client.EnableVersioning(ctx, b.name))
	put := func(content string, names ...string) {
		for _, name := range names {
			require.NoError(t, s.Put(ctx, name, []byte(content), 0))
		}
	}
	put("old", head, head, head, removed, removed, overwritten, overwritten, recent, another, another)
	require.NoError(t, s.Remove(ctx, removed))
	time.Sleep(10 * time.Millisecond) // the bucket counts whole milliseconds
	horizon := time.Now()
	time.Sleep(10 * time.Millisecond)
	put("new", head)
	require.NoError(t, s.Remove(ctx, recent))

	count, err := s.RemoveVersions(ctx, 1, horizon)
	require.NoError(t, err)
	require.Equal(t, 4, count)
	left := map[string]int{}
	for version := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
		require.NoError(t, version.Err)
		left[version.Key[len(b.within(s.source.Folder)):]]++
	}
	require.Equal(t, map[string]int{head: 2, overwritten: 2, recent: 2, another: 2}, left)
	content, err := s.Get(ctx, head)
	require.NoError(t, err)
	require.Equal(t, "new", string(content))
}
