# After a shard is added, a table can't get another partition

**Found by** an independent tester of clients and connectors, in release 0.3.0.

**How it shows.** If an indexed column was ever renamed, `PARTITION OF` gets a false 55000. Under a `varchar` check with `IN`, `ATTACH PARTITION` gets 42804.

**Cause.** The dump that builds the shard keeps neither an index's first names of columns nor the check's tree.

`a BETWEEN 1 AND 2 AND b` read back as another tree too.

**Fix.** The join copies the names of indexes' columns and of partitions' foreign keys. It adds casts to the dump that leave no trace, but keep both kinds of tree as they were.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`, and `TestAPrintedCheckReadsBackAsItWas`.
