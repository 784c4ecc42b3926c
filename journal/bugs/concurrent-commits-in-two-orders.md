# Two concurrent commits can show in different orders

**Open.**

**Found by** a review of release 0.3.0's documented limits.

**How it shows.** A primary shows only the second of two overlapping commits, while a replica or the change stream has the first one first. Neither commit has seen the other, and no acknowledgement is contradicted.

**Cause.** PostgreSQL shows a commit when its backend ends the transaction, but replays commits in the order of their records. [A stock standby does the same](../decisions/replica-order.md).

**Why it stays.** Unmodified PostgreSQL runs nothing of ours between the record and that end. So the orders agree only if a shard runs one commit at a time, deferred triggers included.
One of those may wait for a row of a transaction that is waiting for its turn to commit, which would be a deadlock that PostgreSQL doesn't have. This was not built.

**Test.** `TestAnswersThatAnotherNodeContradicts/two_concurrent_commits` is expected to fail.
