# On full cores, a router refuses the busier shard's requests (open)

**How it shows.** Two sound shards shared three full cores, under a closed loop of 192 clients. [Up to 1,789 requests of a run](../decisions/settled-reads.md#figures) got 40001, as if their shard were overloaded.

**Likely cause.** Shards that share full cores get like shares of them, so the whole queue forms at the one with more requests. To a router that looks like one slow shard that [fills a pool](../../docs/queues.md#in-the-router).
A model with nothing else in it gives the same refusal.

It also happens beside [a hot row that transactions reach under other keys](hot-row-under-other-keys.md). The router goes by their first keys, and so blames their waits on the whole shard.

**Not fixed.** A router sees only waits, which don't tell a shard's own trouble from its machine's.

**Test.** `TestTheBusierShardOfAFullMachineIsNotRefused`, which runs that model against the router's own rules, is expected to fail.
