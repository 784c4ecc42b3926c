# A lookup missed a commit that another step of its query saw

**Found by** an independent tester of global indexes.

**How it showed.** A transaction on one shard stored an order and counted it in its event's row. A query on replicas that read the event, and found
the order by an index, had the new count and no order. With an asynchronous index, 4 in 10 such queries did.

**Cause.** Each step of a merged query had its own shards. The lookup left out a shard whose entry it lacked, while another step read that shard.
On replicas, the checks of rule 21 guard only against commits across shards.

**Fix.** A lookup on replicas also asks every shard of its query's snapshot. So a shard is either read by the lookup, or by no step. A join by key that has a
lookup first scouts for its shards, since a trial would learn of some only after the lookup had run.

**A wrong guess.** Primaries seemed to have the same race, and first got the same fix. But a test that staged it passed on the old code: there the index
is read again after any commit on the query's shards. That test stays, in `TestAStatementKeepsToOneView`.

**Cost.** Such a query asks a few more shards, and such a join reads its first table twice. A query of one step pays nothing.

**Test.** `TestAnAsynchronousIndex`.
