# On full cores, a router refused the busier shard's requests

**How it showed.** We found it while timing reads. Two sound shards shared three full cores, under a closed loop of 192 clients. [Up to 1,789 requests of a run](../decisions/settled-reads.md#figures) got 40001, as if their shard were overloaded.
An independent tester of overload also saw other keys' checkouts refused beside [a hot row that transactions reach under other keys](hot-row-under-other-keys.md).

**Cause.** Shards that share full cores get like shares of them, so the whole queue forms at the one with more requests. To a router that looked like one slow shard that [fills a pool](../../docs/queues.md#in-the-router).
Beside the hot row, it went by the transactions' first keys, and so blamed their waits on the whole shard.

**Fix.** A primary's status says whether its machine is full. While most are, a router measures each shard's requests against that shard's own usual wait, so only a key or a statement can be slow.
If a shard does then hold up a pool, the other machines fall idle, and the usual rules return. Requests that begin with one statement also have [a lane of their own](../decisions/pools.md#the-rules-now), and a pool is refused only if its own requests have been late.

**What could not work.** Waits alone don't tell. Until the first refusal, a closed loop and a pool with a long queue send a router the same requests at the same times.

**Cost.** A status has one more field, which 0.4.0 ignores and never sets. On one full machine, a shard that takes most of the cores is not refused for the others' sake.

**Tests.** `TestTheBusierShardOfAFullMachineIsNotRefused`, `TestASlowStatementIsNotBlamedOnItsShard` and `TestAPoolIsNotRefusedForAnothersWaits`.
The tester's script passed in one of two runs on three busy cores, and in the other 1 of 1,708 checkouts was refused. Some of those checkouts did wait over a second for the node in that run.
