# An unrelated foreign key has copies written as their owner (partly open)

**Found by** an independent tester of the fixes to access. Release 0.3.0 doesn't have it.

**How it showed.** Given any foreign key between two owners' tables, every reference table with code was written as its owner off shard 0.
A check on `current_user` refused other roles' writes. Under forced row security, they took turns and could deadlock.

**Cause.** `may_reach_strangers` asked about the whole database.

**Fix.** It follows such keys' actions, and counts only the tables that those write. That costs a walk of the foreign keys, in each write of another owner's reference table that has code.

**Still open.** Code could write any table, so every table counts if such a key meets some. That is a user's function in a check, index or policy at either end, a user's type in the key, `SET DEFAULT`,
or a trigger or rule of a table that an action writes. A table that an action can write counts even when the client writes it by name. A cure needs shard 0 to record who wrote each row.

**What to do.** Give both ends of that key one owner, or test `current_user` in a trigger.

**Test.** `TestTablesOfSeveralOwners`: "with an unrelated foreign key" and "beyond a cascade". "with a key that meets code" is expected to fail.
