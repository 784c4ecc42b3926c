# A shard added in an outage of the storage hides the moments before it (open)

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** The backups catch up with no gap, but a restore to any moment of the outage asks for the new shard, even if it didn't exist yet.

**Cause.** Shard 0 dates a shard's arrival by the last head that it stored, however old that is.

**Left to try.** Date it by the join's own record in shard 0's WAL.

**Test.** `TestTheBackupsAroundAShardsArrival/before` is expected to fail.
