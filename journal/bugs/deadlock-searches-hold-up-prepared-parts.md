# A hot row's waiters keep prepared parts from finishing (open)

**Found by** an independent tester of overload, in 0.4.0 and in the first fixes of 0.4.1.

**How it shows.** Among 2,000 checkouts across shards, one row is hot. With no fault its shard stalls: updates go unanswered for 23 to 41 s, and 118 parts stay prepared for up to 7 s. It showed in three runs of three on 12 cores.

**Cause.** Each search for deadlocks lists the prepared parts that block others (`preparedBlockers` in `node/serve/waits.go`). That takes seconds then, and callers don't share it.
So those calls fill the node's six own connections, and `COMMIT PREPARED` waits behind them.

**A likely cure** is to share one listing between callers, as `readBlockers` does, and to keep a connection for finishing. It was not tried.

**Test.** None yet. It needs many cores.
