# An upgrade never migrated a shard that took writes

**Found by** an independent tester of upgrades and access, from 0.2.0 to 0.3.0.

**How it showed.** With an exception handler in some function, and three clients inserting, `upgrade` halted in its first zone.

**Cause.** The migration locked `zoneproof.ddl` at its start, and the view `own_locks` much later. Such a schema's commits lock them in the other order. One always came in between, and the migration timed out.

**Fix.** The migration first locks every view, and each table that it alters. After a timeout it lets go of all, and begins with the relation that it waited for. So it finds the commits' order, whichever release they are of. A fixed order would have mended only this pair.

**Cost.** An attempt can hold commits up for 50 ms eight times, where it did so once.

**Test.** `TestAShardMigratesBetweenCommitsThatLockInAnotherOrder`, from 0.2.0 and from 0.3.0.
