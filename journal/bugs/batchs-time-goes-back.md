# `statement_timestamp()` goes back within a batch (open)

**Found by** an independent tester of SQL across shards, in release 0.4.0.

**How it shows.** A driver's batch writes to two shards. A later statement gets an earlier `statement_timestamp()`, by as long as those before it took.

**Cause.** On the transaction's first shard, a statement reads its backend's clock. For any other, `Keeper.OnOneClock` writes the router's estimate into the text at its Bind, while the earlier statements are still unsent.

**Not fixed.** A cure is to flush the pipeline before the router gives a statement its start.

**Test.** `TestOpenBugsOfPlainSQL`, in its part "a batch's times", is expected to fail.
