# A lookup missed a commit that another step of its query saw

**Found by** an independent tester of global indexes.

**How it showed.** A transaction on one shard stored an order and counted it in its event's row. A query on replicas that read the event, and found
the order by an index, had the new count and no order. With an asynchronous index, 4 in 10 such queries did.

**Cause.** Each step of a merged query had its own shards. The lookup left out a shard whose entry it lacked, while another step read that shard.
The checks of rule 21 guard only against commits across shards. Primaries had the same race, between reading the index and taking the snapshots.

**Fix.** A lookup also asks every shard of its query's snapshot. So a shard is either read by the lookup, or by no step. A join by key that has a
lookup first scouts for its shards, since a trial would learn of some only after the lookup had run.

**Cost.** Such a query asks a few more shards, and such a join reads its first table twice. A query of one step pays nothing.

**Tests.** `TestAnAsynchronousIndex` and `TestAStatementKeepsToOneView`.
