# A shard added in an outage of the storage hides the moments before it

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** The backups catch up with no gap, but a restore to any moment of the outage asks for the new shard, even if it didn't exist yet.

**Cause.** Shard 0 dates a shard's arrival by the last head that it stored, however old that is.

**Fix.** Each shard records in `zoneproof.joins` when it was about to prepare a join, and its heads take the date from there. A join under 0.3.0 has no such row, and keeps its date.
At first that time was trusted, and a tester's clock that was ahead made restores leave the shard out in silence. It is now bounded by the seats' agreed time, as the date of the prepare is.

**Not chosen.** To find the join in the WAL. A replica of 0.3.0 may store that chunk, and a new span would have to ask the database anyway.

**Tests.** `TestAJoinInAnOutageHidesNoEarlierMoment` and `TestTheBackupsAroundAShardsArrival/before`.
