# A partition from 0.3.1 keeps other bounds on each shard (open)

**Found by** an independent tester of known issues, in release 0.4.0.

**How it showed.** Release 0.3.1 let each shard compute a partition's bound, for instance by a function of an unsharded table. After the upgrade, one shard stores a row that another refuses. The catalog shows shard 0's bound, and `status` finds nothing wrong. Attaching the partition again mends it.

**Cause.** `compareBounds` covered only new DDL.

**Fix.** `zoneproof status` compares the shards' bounds, as it does the copies of reference tables, and names each partition that differs, with the remedy.
The upgrade can't mend it: only the owner knows which bound was meant, and a shard may hold rows that shard 0's would not admit.

**Still open.** That is only a warning. Until the partition is attached again, the shards go on differing. The test requires only that `status` names it.

**Cost.** One more query of all shards in each `status`.

**Test.** `TestOpenBugsOfWhatAnOldReleaseStored`, in its part "a partition's bound".
