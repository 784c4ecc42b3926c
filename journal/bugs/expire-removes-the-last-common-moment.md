# `expire` removes the last moment that all shards have (open)

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** One shard's backups stand still for longer than `--keep`. `backup expire` then succeeds, and leaves no moment to which the whole cluster can be restored.

**Cause.** `--keep` is counted from each shard's own newest moment.

**Left to try.** Count it from the newest moment that all shards have.

**Test.** `TestExpiryKeepsAMomentThatAllShardsHave` is expected to fail.
