# After a vouch, a stale copy of a reference table was served

**How it showed.** A tester of recent fixes had shard 1 lose an update through a vouch. One join then gave two prices for one item. Only `status` said that the copies differed.

**Cause.** Rule 22 keeps equal copies equal, and nothing allowed for a shard that goes back.

**Fix.** A vouch that accepts a loss puts the shard's copies in doubt, as it stops its sequences. The check that follows each request refuses a transaction that holds a lock on one, so it covers a foreign key's check too.
`reference_table`, called again, compares the copies under an exclusive lock, and ends the doubt if they are equal. A conversion that an operator repeats on one shard begins in doubt, since its rows were lost with it.

**Not taken.** Copying shard 0's rows over the others needs no operator. But shard 0 may be the one that lost, and a changed key would look like a delete, which would cascade to sharded rows.

**The first fix trusted locks.** A tester of recent fixes read a doubted copy under an exception handler, and got 23503 for a row that only that copy lacked. The developer found that a transaction which had altered the table could read it too.
So the check also reads the backend's counters of scans, and a node replaces an error that rows can cause if the statement may have used such a table.
That tester also had a router of an earlier release end the doubt, though it compares nothing. Now the router ends it, by a call that follows the comparison.

Another tester found that under `FORCE ROW LEVEL SECURITY` or `REPEATABLE READ` the call compared nothing and still succeeded. It now says so. Reading the rows with privilege would run the code of the table's indexes with it.

A later tester found two gaps in a database with no function. The counters were not asked, so a `DO` block's handler hid its read. They now always are.
And a deferred foreign key read the copy in the commit, after the last check. The check now refuses an insert or update of a table whose deferrable key refers to a doubted copy.
Queueing a check behind that key would have missed the commit of plain statements, whose seal queues none.

A tester also had a policy, and a `RAISE` with a code of its own, reject a statement by stale rows. The node knew such errors by their class alone.
It now replaces any error of a policy or of code, and any that a statement with listed tables meets past its parsing. It spares those that ask for a retry, cancel, or tell of the server's state.

The developer's test of that policy showed that it had all DDL refused. DDL ends by writing out views and policies, which locks their tables. With two such tables, neither could be compared.
So in a transaction with DDL the counters alone show a read, and DDL may raise only those of a table that it has locked to alter.

A tester of recent fixes then had DDL commit wrong data through that allowance. `ADD FOREIGN KEY` locks the table that it refers to, and so validated an orphan against the stale copy. And after any `ALTER` of the copy,
a rewrite of another table stored the stale price. No counter says which part of a statement read. So the allowance now holds only while the transaction has locked no table to alter but doubted copies, whose rows are yet to be compared.
`reference_table` may always read the table that it compares. An operator's repeat of lost DDL passes no check, as before.

**A wrong guess.** This entry said that a failed statement's counters could get its backend's next one refused, so two readers took the test's unretried `BEGIN; UPDATE t` for a flake.
But the reset that follows a failure runs the same check, and the node closes a backend whose reset fails. The developer sent that update straight after each of 200 failed statements, and none was refused.

**A lost cascade.** The operator mends a copy with no foreign key acting, so rows went on referring to one that was gone, as the manual warned. Before a shard ends the doubt, PostgreSQL now validates each key that refers to the copy.
It does so as the child's owner, in a block that is rolled back. A first version missed rows under `FORCE ROW LEVEL SECURITY`.

**Keys that were passed over.** An independent tester of the fix showed that a lost cascade under a `NOT VALID` key was served. Such a key is now validated like any other.
A key that can't be checked is refused: one that would run another owner's code in the reference table, or whose child's owner can't use its schema.
A lost cascade can't be told from the older orphans that `NOT VALID` allows, so `zoneproof.use_unchecked` waives both kinds, and no other.

**Cost.** After such a vouch each reference table needs one statement, even if nothing of it was lost. `reference_table` reads a table that is one already, and on that shard all that refer to it.
Until then, a failed read of a doubted copy costs a backend, and a statement whose tables the router doesn't list gets 0A000 in the place of an error of its rows or its code.
So can a `ROLLBACK TO` that follows a refused read, and DDL that scans a doubted copy in a transaction that alters another table too. An update under such a deferrable key is refused even if it leaves the key alone.

After a rollback to an earlier release, only the superuser can end the doubt.

**Tests.** `TestAShardServesNoCopyThatAVouchLeftBehind` and `TestALostCascadeIsFoundBeforeTheCopyIsServed`.
The refusal of a key that can't be checked has no test.
