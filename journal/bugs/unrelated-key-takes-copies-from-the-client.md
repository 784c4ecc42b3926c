# An unrelated foreign key has copies written as their owner (partly open)

**Found by** an independent tester of the fixes to access. Release 0.3.0 doesn't have it.

**How it showed.** Given any foreign key between two owners' tables, every reference table with code was written as its owner off shard 0.
A check on `current_user` refused other roles' writes. Under forced row security, they took turns and could deadlock.

**Cause.** `may_reach_strangers` asked about the whole database.

**Fix.** It follows such keys' actions, and counts only the tables that those write. That costs a walk of the foreign keys, in each write of another owner's reference table that has code.

Code could write any table, so every table still counted if such a key met some. That is a user's function in a check, index or policy at either end, a user's type in the key, `SET DEFAULT`,
or a trigger or rule of a table that an action writes. The router now leaves an edit to the client in two more cases:

- The statement's own text writes the table. Its owner could have put a trigger there, so it gains no rights.
- On shard 0, the transaction has no lock but a reader's on either end of any such key. None can then have fired.

Locks that the client has listed as itself are repeated as the client too.

**Wrong at first.** The first case also overrode a definer's mark. A reviewer showed that a definer's trigger could then no longer change rows that row security hides from the client. That mark comes first again.

**Not taken.** A condition on the recording trigger could note each row's writer. But a migration would have to lock every reference table, and shards of two releases would have different triggers.

**Cost.** Each write of a reference table reads the foreign keys on shard 0, in the request that takes its edits. If one is between two owners, it reads `pg_locks` too.

**Still open.** A table that only a function or a block writes still counts, once the same transaction has written or locked an end of a key between two owners.

**What to do.** Give both ends of that key one owner, or test `current_user` in a trigger.

**Test.** `TestTablesOfSeveralOwners`: "with an unrelated foreign key", "beyond a cascade" and "with a key that meets code", whose last step is expected to fail.
