# A crowd of distinct statements froze a shard

**Found by** an independent tester of overload.

**How it showed.** 2,000 connections bought from one shard, and a tracing library's comment gave each checkout's first statement its own text. The shard sold nothing,
statements waited 17 s, and a lone write still took 15 s after all had left. With 900 connections and a killed zone, writes that were held for the failover waited 21 s, which breaks P4.

**Cause.** Each text was a class. `dispatch` scanned all waiting classes for the best, found no idle backend for it, and scanned again without that one. So each arrival, rest and
departure cost the square of the waiters, under the one mutex that deadlines and returning backends need too. Routers did abandon the streams of clients that had left, but each of those departures paid the square. Many roles had the same effect.

**Fix.** Waiters stand in heaps of heaps (`admission/order.go`). A *line* is one role's classes that the node's limits treat alike, and a *lane* is the lines of one such way, of which there are eight.
A limit of the node closes a whole lane. A line that finds no backend for three classes is left until the next step, and only the first few such lines are tried again until a backend comes for their role.
All else that a step passes over holds backends, so those bound it. The order of service is as it was.

Putting all classes past some number into one was not built: it leaves the square of the roles, and mixes slow statements with quick ones just when that matters.
A line is also the place for a count and a pace by which to refuse early, and the lanes' order already serves begun transactions first.

**Cost.** A line's fourth class can wait for an opening although an idle backend would suit it alone. In `BenchmarkAQueueOfDistinctStatements`, an arrival and its refusal take 2.6 µs beside 10 waiters, 3.7 µs beside 1,000 and 4.1 µs beside 30,000.

**The same mistake elsewhere.** A hot key's share of the backends, its turns at a row, a retry's place and a pool's share all went by the whole text too, so traced statements had none of them.
They now leave out a comment at either end (`Step.Gist`, `TestTracedStatementsQueueTogether`). Bound statements that differ in other ways, as by values in their text, still count as unlike.

**Tests.** `TestAWaitersCostDoesNotGrowWithTheQueue` counts the tries for a backend. In `TestACrowdOfDistinctStatementsIsServedThroughAZonesLoss`, on four busy cores, 1,500 buyers bought 35 a second from 0.4.0 and waited 17.8 s.
They now buy 1,258 and wait 1.8 s. Both of the tester's scripts are right.
