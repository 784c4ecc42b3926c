# An import that disables triggers writes to a source that was cut over (partly open)

**Found by** an independent tester of the operator's tools, in release 0.3.0.

**How it shows.** After a cut-over, a table's owner runs `DISABLE TRIGGER USER` on the source and inserts. That commits, and never reaches the cluster.

**Cause.** Only an ordinary trigger shuts each table.

**Fix.** Three things that the statement leaves in force:

- Just after the cut-over, each table gets a check that calls the shutter's code, for inserts and updates.
- The cut-over outlasts each transaction with a lock under which it could have disabled a trigger, and then sees its DDL.
- Each table with a unique index then also gets an empty table that refers to it. Deletes and truncations cascade to that, by triggers that are not a user's, and its own shutter refuses them.

At first the check was added before the cut-over. An independent tester of the fix showed that its lock then waited for any long reader, and held up the live table. Now it waits for none.

**Cost.** Afterwards a `TRUNCATE` with no `CASCADE` is refused by that foreign key, with 0A000 in place of 25006.

**Still open.** A `DELETE` or `TRUNCATE` with disabled triggers passes if no foreign key can refer to its table, or in the moment before that key is there. So does a `DELETE` after a superuser's `DISABLE TRIGGER ALL`.
New rows pass before the check is there, or if readers leave no moment to add it, which the command says.
An event trigger would need a superuser. A publication that a table's identity doesn't fit refuses deletes, but `DROP SCHEMA` would no longer reopen the source. Neither was built.

**Test.** `TestDisabledTriggersDoNotOpenTheSource`, whose subtest for a table with no key is expected to fail.
