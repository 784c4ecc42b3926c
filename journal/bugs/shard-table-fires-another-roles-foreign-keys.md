# `shard_table` deleted another role's rows

**Found by** an independent tester of a user's move from PostgreSQL.

**How it showed.** One role sharded its filled `orders`. Another role's `payments` referred to it `ON DELETE CASCADE`, and lost 48 of its 100 rows with no error. `SET NULL` cleared as many.

**Cause.** Rows leave shard 0 by a `DELETE`, under muted triggers. `mute_table` spared a foreign key's unless the caller had the referring owner's role, so that nobody could switch off another's constraint.

**Fix.** Every trigger but ours and a unique index's recheck is muted. That gives the owner nothing, since it could drop the key with `CASCADE`. Each statement that moves rows must also have written exactly those, in all tables together, or the call is refused.

Looking for other ways to lose the rows found one more. They wait in a cursor, from which a check's function could fetch while the guard was added. That now happens while the cursor runs.

**Cost.** A table whose checks or indexes write as its rows move can no longer be sharded with them in it.

**Test.** `TestTablesOfSeveralOwners`: sharding fires no foreign key, writes nothing else, and hides the rows that leave.
