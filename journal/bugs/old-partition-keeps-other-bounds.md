# A partition from 0.3.1 keeps other bounds on each shard (open)

**Found by** an independent tester of known issues, in release 0.4.0.

**How it shows.** Release 0.3.1 let each shard compute a partition's bound, for instance by a function of an unsharded table. After the upgrade, one shard stores a row that another refuses. The catalog shows shard 0's bound, and `status` finds nothing wrong. Attaching the partition again mends it.

**Cause.** `compareBounds` covers only new DDL.

**Not fixed.** A cure is to compare all bounds once after the migration, and to have `status` name the partition.

**Test.** `TestOpenBugsOfWhatAnOldReleaseStored`, in its part "a partition's bound", is expected to fail.
