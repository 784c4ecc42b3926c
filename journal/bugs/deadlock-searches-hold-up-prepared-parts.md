# A hot row's waiters kept prepared parts from finishing

**Found by** an independent tester of overload, in 0.4.0 and in the first fixes of 0.4.1.

**How it showed.** Among 2,000 checkouts across shards, one row is hot. With no fault its shard stalled: updates went unanswered for 23 to 41 s, and 118 parts stayed prepared for up to 9.5 s.

**Causes.**

- Each search for deadlocks listed the prepared parts that block others, with a join of `pg_locks` that took seconds. Those calls filled the node's six own connections, and `COMMIT PREPARED` waited behind them.
- With that fixed, parts ended within 2 s and updates still took 20. On full cores the row seemed to stand still, so its whole queue was let into PostgreSQL, which has no deadline.

**Fix.** A router's searches share one question to each shard, and a node's callers one listing, with a rest after it. The join is done in the node.
Decisions and finishes pass the queue for the node's own connections, and other work leaves them one.
A crowd of over 32 keys' transactions stays in a row's queue, and so under its 8 s, while the row changes hands (`admission/throng.go`).

The tester's script now passes. In two runs on four busy cores its longest statement took 11.5 and 11.7 s, which is [another entry's](reads-across-shards-outlast-ten-seconds.md).

**Cost.** A search may wait out another's, and up to 100 ms of rest. A deadlock across shards that passes through such a crowd is looked for after 2 s, in place of 0.5.

**Tests.** `TestSearchesForDeadlocksShareAListing`, `TestARoutersSearchesForDeadlocksShareTheirQuestions`, `TestACommitEndsHoweverMuchOtherWorkTheNodeHas` and `TestAThrongAtASlowRowStaysOutOfPostgreSQL`.

## A failed attempt

At first the crowd was refused once its row stood still and it had waited 4 s. An independent tester of the change showed that on an idle cluster 45 of 60 buyers then failed behind one holder of 5 s.
Letting them in after 2 s was not enough. PostgreSQL had by then made its one search for the holder's deadlock, and failed 49 waiters in its place. So they also go in once the holder has waited here for 0.5 s.
The tests are `TestAThrongWaitsForOneHolderHoweverLong`, `TestASmallThrongThatKeepsComingIsNotRefused` and `TestAThrongGoesInBeforePostgreSQLLooksForItsHoldersDeadlock`.
