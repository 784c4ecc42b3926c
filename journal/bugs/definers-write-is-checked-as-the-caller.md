# A definer's write of a reference table was checked as its caller

**Found by** an independent tester of the fixes to access. Release 0.3.0 has it.

**How it showed.** The database's owner called a tenant's `SECURITY DEFINER` function, which wrote the tenant's reference table. Off shard 0, that table's check ran with the caller's rights.

**Cause.** The other shards repeat edits as the client, unless it may not trust the table's owner. We took a foreign key to be the only way to such a table.

**Fix.** The router notes a function that takes another role and has dynamic SQL or writes a reference table. It marks that statement's edits, and each table with code then gets them as its owner.

**Not chosen.** Recording each row's writer would be exact. But the recording trigger is itself a definer and can't see that role, and routers of earlier releases compare the record's digest.
Asking whether the database has any definer would have changed the role of unrelated writes.

**Cost.** The mark covers the whole statement. In a table with code, a check on `current_user` then sees the owner off shard 0, and may refuse the write. If that table forces row security, such writers take turns and can deadlock.

**Fixed later.** [Locks, and a definer that only dynamic SQL calls](definers-lock-runs-code-as-the-caller.md).

**Test.** `TestTablesOfSeveralOwners`, "with a definer".
