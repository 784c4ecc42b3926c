# A block or a cursor on a replica grows older than 5 s

**What remains is a [stated limit](../../docs/promises.md#p3-replica-reads-are-at-most-5-s-stale).** [The review](../decisions/limits-or-bugs.md) says why.

**Open, and no fix is possible.**

**Found by** a review of release 0.3.0's documented limits.

**How it shows.** A `REPEATABLE READ` block or a cursor misses a commit that is over 5 s old, if that came after its snapshot.

**Cause.** Staleness is judged when the snapshot is taken.

**Why no answer is right.** To show the commit would break the isolation level, or the cursor, and to hide it breaks the bound. That leaves an error, for every report that takes over 5 s on a shard that is being written.
One PostgreSQL hides the commit, and so does a primary here. A replica therefore does too.

**Test.** `TestAnswersThatAnotherNodeContradicts/a_block_on_a_replica` checks the stated limit.
