# `expire` removes the last moment that all shards have

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** One shard's backups stand still for longer than `--keep`. `backup expire` then succeeds, and leaves no moment to which the whole cluster can be restored.

**Cause.** `--keep` is counted from each shard's own newest moment.

**Fix.** `expire` asks the code that plans restores for the newest moment, and counts back from that. So a `--keep` of under 4 s leaves a moment too.
It also has that code look for the files of the base backup that will be the oldest, and keeps an earlier one if any is missing. It has no key, so it can't tell a damaged file.

**Cost.** While one shard's backups stand still, the others' grow.

**Tests.** `TestExpiryKeepsAMomentThatAllShardsHave`, `TestTheShortestKeepLeavesAMoment` and `TestExpiryKeepsTheLastBaseBackupThatIsWhole`.
