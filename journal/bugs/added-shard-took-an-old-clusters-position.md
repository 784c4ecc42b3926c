# A restored cluster's added shard took the old cluster's position

**Found by** an independent tester of the change stream.

**How it shows.** A cluster is restored to before it got its third shard, and gets one again. A consumer's old position on that shard is accepted, and it skips changes in silence.

**Cause.** Only a restored shard began an era. An added one had the same positions in every cluster.

**Fix.** Every added shard is founded with an era, whose base comes from the clock. Shards that 0.3.0 added keep their positions.

**Test.** `TestARestoreHasTheShardsOfItsMoment`.
