# A vacuum deleted rows whose commit one disk had lost

**What remains is a [stated limit](../../docs/promises.md#assumptions).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** an independent tester of storage and recovery, in release 0.3.0.

**How it showed.** The primary's disk lost a write of `pg_xact`, and PostgreSQL read that page back before a scrub did. A vacuum took 40 confirmed rows for aborted, and both replicas replayed their removal.

**Cause.** With 32 MB of shared buffers, PostgreSQL keeps only 16 pages of `pg_xact`, or half a million transactions. Those pages have no checksum, no LSN and no pin.

**Fix.** PostgreSQL now has buffers for 268 million transactions, which is more than autovacuum leaves unfrozen. So it never reads a page of `pg_xact` twice. After each start the node has it read them all, and then scrubs them. A primary serves only after that.
`pg_multixact` can be too large for this, and gets buffers for a million multixacts, which outlast a checkpoint and its scrub.

The tester had read two more gaps, and both are closed. A ledger that began late, as after a restore, knew nothing of earlier commits, and now counts those on its disk. A new ledger that was saved before it had inherited the leader's passed for an old one after a restart.

We first meant to refuse a pruning of a row whose commit the ledger has seen. That needs each row's transaction, misses prunings that log only an image, and would stop a sound primary for any case that we had misjudged. Hints and dead entries would each have needed a check too.

**Cost.** Half a byte of memory for each unfrozen transaction, so up to 100 MB on a busy shard, and up to 20 MB for multixacts. A seat that is promoted just after its start first reads `pg_xact` twice.

**What stays.** The ledger counts a page's commits. So on the page in use, a few lost ones can hide behind as many later ones until the next checkpoint.

**Tests.** `TestVacuumKeepsRowsWhoseCommitTheDiskHasLost`, `TestALedgerIsStillYoungAfterARestart`. The tester's script waits for PostgreSQL to evict the page, which no longer happens. So it was staged again with a checkpoint to write the page.
`TestALostCommitIsFoundBehindALaterOne` writes such a page in use by hand, and checks the stated limit.
