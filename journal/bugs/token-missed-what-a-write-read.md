# A token missed what a write had read, or stayed empty after an undone RESET

**Found by** an independent tester of the core, in release 0.4.0.

**How it showed.** With the writer's token, a lagging replica showed a ticket without the payment that it was made from. That took `INSERT ... SELECT`, an `UPDATE` with a subquery,
or a read and a write in one message or pipeline, across two shards and outside `BEGIN`.
A token also missed its session's write after `ROLLBACK TO` had undone its `RESET`, and after `SET LOCAL ... TO DEFAULT` or `set_config(..., NULL, true)`.

**Cause.** Each request decided for itself whether its position joined the token, and outside a block only those that wrote did.
What a reset removed came back only if the whole transaction failed.

**Fix.** The token keeps each primary's position that the transaction has read, and takes them all once any of its statements may write (`coverSeen`).
A savepoint remembers how many resets came before it, and the end of a transaction undoes a local one. Undoing one of several resets undoes them all, since a token that is too large is safe.

**Cost.** Such a write's token names the shards that it read, for 5 s.

**Test.** The scenes `what was read for` and `its write after`, in `TestAReplicaShowsAllThatASessionKnows`.
