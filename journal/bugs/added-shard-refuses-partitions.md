# After a shard is added, a table can't get another partition (open)

**Found by** an independent tester of clients and connectors, in release 0.3.0.

**How it shows.** If an indexed column was ever renamed, `PARTITION OF` gets a false 55000. Under a `varchar` check with `IN`, `ATTACH PARTITION` gets 42804.

**Cause.** The dump that builds the shard keeps neither an index's first names of columns nor the check's tree.

**Left to try.** Restore both on the added shard, and compare them.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard/added-shard-refuses-partitions` is expected to fail.
