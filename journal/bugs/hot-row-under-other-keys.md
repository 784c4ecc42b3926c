# A hot row that was reached under other keys starved every shard

**Found by** an independent tester of overload.

**How it showed.** 1,500 buyers each filed an order under their own key, and then took a ticket from one event. Other clients' checkouts, on other keys, took seconds on every shard. Some of the buyers got no answer for 24 s or more while later ones were served.

**Causes.**

- Each buyer kept a backend while it waited, on the event's shard or its own. A flow's share goes by a stream's first key, so none counted them.
- A row's turn was named by its statement and the stream's first key. So on the event's own shard no two buyers shared a turn, and all waited in PostgreSQL, which keeps no order.
- A stream ends when it is prepared. The row then seemed to have no holder, so after 25 ms all its waiters were let in.

**Fix.** A turn is named by the statement's own key, and a prepared holder still explains the wait. A stream that joins from another shard takes its place at the row by when it came to the node.
A row's queue, and a key's queue of streams that join, are bounded by half of the backends (`admission/siege.go`). That is what a key's own flow may hold, so a keyed checkout is never refused in this way.
A longer queue has 0.5 s to pass, as after a failover. Then the newest get 40001, as do those that have waited 8 s for that row.

**Failed attempts.** Refusing only newcomers left the first burst in the queue, whose last waited 24 s. A deadline that ended with the siege left half of them, and one that began at the row came on top of a joining stream's 9 s.

**Cost.** The refusal comes after the buyer's first statement, so clients that retry soon use cores that the row's holder needs. And buyers from other shards, whose commits are slower, now get their share of the row.
One run each, with the cluster on three busy cores:

| Buyers retry after | Other keys' checkouts in 20 s, before; after | Their longest | The hot row's longest statement | Its sales a second |
|---|---|---|---|---|
| 0.5 s | 48; 1,272 | 7.0; 3.4 s | 24.5; 8.9 s | 39; 11 |
| 4 s | 298; 1,992 | 6.3; 0.2 s | 24.1; 8.2 s | 42; 32 |

Routers also [refused a few of the other checkouts](busier-shard-is-refused.md). That is now rarer, but the tester's script does not pass every time.

**Tests.** `TestARowThatIsReachedUnderOtherKeysLeavesBackendsToOthers`, `TestAKeysQueueHoldsFewBackendsOfOtherShards`, `TestARowsQueueKeepsItsOrderWhileItsHolderIsPrepared`, `TestASlowRowUnderSiegeAnswersInTime` and `TestATurnGoesByItsStatementsKey`.
