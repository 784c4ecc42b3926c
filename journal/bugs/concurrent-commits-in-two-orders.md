# Two concurrent commits can show in different orders

**What remains is a [stated limit](../../docs/promises.md#p3-replica-reads-are-at-most-5-s-stale).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** a review of release 0.3.0's documented limits.

**How it shows.** A primary shows only the second of two overlapping commits, while a replica or the change stream has the first one first. Neither commit has seen the other, and no acknowledgement is contradicted.

**Cause.** PostgreSQL shows a commit when its backend ends the transaction, but replays commits in the order of their records. [A stock standby does the same](../decisions/replica-order.md).

**What was tried.** Unmodified PostgreSQL runs nothing of ours between the record and that end. So the orders agree only if a shard runs one commit at a time.
[A prototype](../decisions/replica-order.patch) fires a writer's deferred triggers, and then takes one lock for the whole shard just before `COMMIT`. It works only in a cluster of one shard.
With `pgbench`, 32 clients and all processes on three cores of a busy machine, it served 5,400 to 5,900 updates a second in three runs, against 5,200 to 7,100 in six.
The developer expected a paused backend to stall the shard, but none of 30 pauses did.

**Why it stays.** So a fix seems possible, and was left unfinished. It must also cover `COMMIT PREPARED`, hidden writes and the node's own commits. The hard part is that a commit may still wait for another shard, for a global index's entries.
Any wait under that lock would stop all of a shard's writes, which is worse than this bug.

**Test.** `TestAnswersThatAnotherNodeContradicts/two_concurrent_commits` checks the stated limit.
