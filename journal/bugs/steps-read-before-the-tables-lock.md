# Batches and computed keys read before they waited for a table's lock

**Found by** an independent tester of SQL, in release 0.3.0, in two forms.

**How it showed.** One transaction held `LOCK invoices IN EXCLUSIVE MODE`, and added number 2. Another's `SELECT ... LIMIT 1 FOR UPDATE` waited for it, and then gave 1 as the last number. An `INSERT ... VALUES ((SELECT max(k) + 1 ...))` stored 2 again.

**Cause.** PostgreSQL locks a statement's tables before it takes the snapshot. A batch's search and an insert's query for its keys are plain reads, which that lock lets through. Only writes that read from other shards took the lock first.

**Fix.** All three now begin with the same step. An insert takes it only if its keys' query may use a table, also through a function.

**Cost.** One more request to a shard, whose part then joins the commit. So a batch that changes one shard usually commits in two phases.

**Test.** `TestAStatementOfSeveralStepsReadsAtOneMoment/behind_a_table's_lock`.
