# `statement_timestamp()` goes back within a batch

**Found by** an independent tester of SQL across shards, in release 0.4.0.

**How it showed.** A driver's batch writes to two shards. A later statement gets an earlier `statement_timestamp()`, by as long as those before it took.

**Cause.** On the transaction's first shard, a statement reads its backend's clock. For any other, `Keeper.OnOneClock` writes the router's estimate into the text at its Bind, while the earlier statements are still unsent.

**Fix.** The router sends those first, and waits for their answers, before it gives a statement its start.

**Cost.** A round trip, for a statement that asks for `statement_timestamp()` off the transaction's first shard.

**Test.** `TestWhatShardsDecideAlone`, in its part "times of a batch".
