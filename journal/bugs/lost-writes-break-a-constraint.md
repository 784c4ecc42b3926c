# After lost writes, a duplicate key or an orphan was served

**Found by** the developers, who described it in the manual of release 0.3.0.

**How it shows.** A unique code passes from a row on shard 1 to one on shard 0. Shard 1 then loses its last writes, by `backup restore-shard` or a vouch. Queries give both rows, and only `status` warns of it.

**Cause.** The shard marked its constraints for a check, and went on serving their tables.

**Fix.** A shard that accepts a loss refuses both sides of each marked constraint, by the check that [guards its reference tables](vouch-splits-reference-table.md). So does one on which lost DDL is repeated.
One of two duplicates is on that shard, as is an orphan or its missing parent. So no statement can see the breach, and the other shards need refuse nothing. No rows move to or from it meanwhile.
The refusal ends with the DDL that leaves the table no marked constraint: a `check_constraints` that passes, or a drop. A session that sets `zoneproof.use_unchecked` is let through, to mend the rows.

A first version also refused the search for a key's rivals, which would have stopped every shard's inserts. That search is now exempt.
A tester of the fix found that any table's check let the rest of its transaction use all refused tables. Now that holds only for the checked table and its parents.

**Not taken.** To run the check at once, since it locks the table on the sound shards too.

**A restore of the cluster** breaks none if the clocks are true: a transaction is dated after all that it has seen. If they [differ](restore-depends-on-clocks.md), it can have the insert without the delete.
A commit that is dated before another shard's prepare of it proves that they did. If the plan reads such a pair, every restored shard refuses those tables until they are checked.

**Still open.** With no such pair near the moment, as when no commit spans the two shards, the WAL is that of true clocks and another order. Only the rows can tell, and no process of a restore has all shards' rows.
To refuse after every restore would stop sound ones that serve today. Routers could run the check unasked, but the first clients would wait for a scan of each table. That was not built.
Nor is anything refused after a vouch for a disk that was said to be current, or in data from before a shard's upgrade. `status` names the tables in all three cases.
The earlier SQL could never end the refusal, and a serving primary may already have found that it doubts no table. To begin it in the migration was not tried.

**Cost.** After such a loss, or a restore that shows a skew of even milliseconds, each of those tables needs one statement before that shard serves it, even if nothing of it was lost. Until then, a search for rivals there, or a write that is let through, can cost a backend.

**Tests.** `TestConstraintsAreKeptAndCheckedAfterAVouch`, `TestARestoredShardAgreesWithTheOthers/constraints` and `TestARestoreServesNoDuplicateThatClocksHaveLeft`, whose last part is expected to fail, as is `TestALossBeforeTheMigrationWithholdsUncheckedTables`.
