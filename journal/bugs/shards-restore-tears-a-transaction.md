# A shard's restore leaves half of a transaction

**What remains is a [stated limit](../../docs/promises.md#assumptions).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** the developers, who described it in the manual of release 0.3.0.

**How it shows.** A shard loses all its disks just after a commit across shards. After `backup restore-shard`, only the other shards have that commit.

**Cause.** The lost shard goes back to the end of its backups, and the others stay where they are. Nothing lists what lies between. A vouch has the same flaw.

**Why no restore can make it whole.** The lost part was on three disks that are gone, and in no backup. So it can't be put back, unless it was also stored elsewhere before the commit was acknowledged.
In the backups, that would have writes wait for the storage, and stop in its outages. On the other shards, it would need each part's rows before its commit, with the earlier commits that they rest on.
Nor can the other parts be taken back alone, since later commits may have read them. Taking those back too is a restore of the whole cluster, which loses sound shards' writes.

**Left to try.** Naming the torn transactions from the other shards' WAL, which would mend none. A constraint that one breaks is [no longer served](lost-writes-break-a-constraint.md).

**Test.** `TestARestoredShardAgreesWithTheOthers/transactions` checks the stated limit.
