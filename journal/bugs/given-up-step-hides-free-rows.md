# A step that was given up hid free rows from SKIP LOCKED

**Found by** an independent tester of moves.

**How it showed.** During `isolate`, a checkout with `FOR UPDATE SKIP LOCKED` found none of 16,000 free seats. With `NOWAIT` it got 55P03.

**Cause.** A part that was given up lifted its hold, and only then hung up on its backend. Until that had rolled back, its deletes locked every row.

**Fix.** Such a part leaves a narrower hold in the place of its own, until `pg_xact_status` says that its transaction is over. That also covers
a stalled backend which prepares after it was given up. Only a transaction's first plain inserts pass that hold, since they can skip nothing.

To keep the whole hold was the first idea. A frozen backend would then stop every writer of the slice, which
`TestAStepGivesUpOnABackendThatStallsAsItPrepares` forbids.

**The join** lifts its hold in the same order, and needs no change. It locks no user's row on a shard that serves, only whole tables and sequences,
for which `SKIP LOCKED` waits as it does behind any DDL.

**Cost.** The slice's writers wait for the rollback, as those that don't skip did before.

**Test.** `TestAStatementKeepsToOneView` freezes the backend after its deletes.
