# A switchover once stalled a shard for 8 s (open)

**Found by** `TestSmallRunFillsItsRowsAndLeavesNothing`, in a run of the whole suite on 6265eff7.

**How it showed.** With one shard at 100 requests a second, a checkout waited 8,234 ms, and one attempt got 40001. That breaks E12. In the suite's run before, on 565cd45f, the same switchover took 204 ms with no error.

**Likely cause.** The nodes' logs were not kept, but a busy disk is enough. A failover makes [27 syncs in a row](../decisions/after-the-vote.md#what-stands-in-the-way). At 200 ms each, a switchover of that build took 6 s.
Its promotion took 2.9 s of that, just short of the 3 s after which a winner was killed and the election repeated. A long lease can't be the cause, since it lasts 0.3 s at most.

**Changes.** A promotion that has made its first segment gets twice the time. A switchover no longer takes a checkpoint, nor its winner a restartpoint. A busy shard's voter makes four syncs fewer.

**Since then.** With only the second of those, 200 switchovers at 100 writes a second left the shard without a primary for a median of 124 ms, and 668 at worst. Builds and test suites shared the disk.

**Still open.** The cause is not proven, and on such a disk a failover still takes seconds.

**Tests.** `TestAPlannedFailoverMakesFewSyncs` is expected to fail. It allows the two replicas ten syncs in all, and counted 27 to 38. `TestOnlyAPromotionThatIsWellAdvancedGetsMoreTime` covers the first change. The test that found it is unchanged.
