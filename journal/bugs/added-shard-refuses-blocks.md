# After a join, every `DO` block with DDL was refused

**Found by** an independent tester of a user's move from PostgreSQL.

**How it showed.** 0A000, "runs other DDL on one shard than on another", even for a block with no condition.

**Cause.** Shards compare a digest that has the database's grants. Those are null until the first `GRANT`, and a join's own grants leave the same rights spelled out.

**Fix.** The digest takes the usual grants for null. That mends clusters that have joined already, and leaves the others' digest as it was, so shards agree during an upgrade.

**Test.** `TestTablesOfSeveralOwners`.
