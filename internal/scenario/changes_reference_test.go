package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/lab/dev"
)

func TestStreamHasEachChangeOfAReferenceTableOnce(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	s.must("CREATE TABLE venues (k int PRIMARY KEY, n int)")
	s.near(s.a, "INSERT INTO venues VALUES (1, 0)", "SELECT zoneproof.reference_table('venues')",
		"INSERT INTO venues VALUES (2, 0)", "UPDATE venues SET n = 1 WHERE k = 1", "DELETE FROM venues WHERE k = 2",
		"TRUNCATE venues", "INSERT INTO venues VALUES (3, 0)", "CREATE TABLE last ()")
	opsOn := func(args ...string) (ops []changes.Op) {
		stream := s.command(append([]string{"--url", s.URL(0)}, args...)...)
		for line := stream.next(); line.Table != "public.last"; line = stream.next() {
			if line.Table == "public.venues" && line.Op != changes.Schema {
				ops = append(ops, line.Op)
			}
		}
		return ops
	}
	require.Equal(t, []changes.Op{changes.Insert, changes.Insert, changes.Update, changes.Delete, changes.Truncate, changes.Insert}, opsOn("--shard", "0"))
	require.Empty(t, opsOn("--shard", "1"))
	require.Len(t, opsOn("--shard", "0", "--snapshot"), 1)
	require.Empty(t, opsOn("--shard", "1", "--snapshot"))
}

func TestOnlyShardsThatStreamATablesRowsStreamItsTruncation(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	s.must("CREATE TABLE notes (k int NOT NULL) PARTITION BY LIST (k); CREATE TABLE note PARTITION OF notes DEFAULT")
	s.near(s.a, "TRUNCATE notes", "BEGIN; ALTER TABLE notes ADD n int; TRUNCATE notes; TRUNCATE note; COMMIT",
		"BEGIN; TRUNCATE notes; SELECT zoneproof.shard_table('notes', 'k'); TRUNCATE notes; COMMIT", "CREATE TABLE last ()")
	for shard, wanted := range map[string]int{"0": 5, "1": 1} {
		stream := s.command("--url", s.URL(0), "--shard", shard)
		for line := stream.next(); line.Table != "public.last"; line = stream.next() {
			if line.Op == changes.Truncate {
				wanted--
			}
		}
		require.Zero(t, wanted, "on shard %s", shard)
	}
}
