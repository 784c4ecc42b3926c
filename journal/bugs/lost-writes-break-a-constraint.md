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
Only the rows can tell, and no process of a restore has all shards' rows. So every restored shard refuses those tables until they are checked.
`dev up --restore` runs the checks, and `init --restore` prints a query that does. A shard that records a loss before its upgrade from 0.3.0 refuses them too, and the migration lets a check end that.

**A wrong first version** refused them only if the plan met a commit that was dated before another shard's prepare of it. With no commit across shards near the moment, the WAL is that of true clocks and another order, and a duplicate was served.

**Limit.** Nothing is refused after a vouch for a disk that was said to be current, which is the operator's word. `status` names the tables.

**Cost.** After such a loss, or any restore, each of those tables needs one statement before that shard serves it, even if nothing of it was lost. Until then, a search for rivals there, or a write that is let through, can cost a backend.

**Tests.** `TestConstraintsAreKeptAndCheckedAfterAVouch`, `TestARestoredShardAgreesWithTheOthers/constraints` and `TestARestoreServesNoDuplicateThatClocksHaveLeft` and `TestALossBeforeTheMigrationWithholdsUncheckedTables`.
