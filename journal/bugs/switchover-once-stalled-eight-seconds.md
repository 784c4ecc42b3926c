# A switchover once stalled a shard for 8 s (open)

**Found by** `TestSmallRunFillsItsRowsAndLeavesNothing`, in a run of the whole suite on 6265eff7.

**How it showed.** With one shard at 100 requests a second, a checkout waited 8,234 ms, and one attempt got 40001. That breaks E12. In the suite's run before, on 565cd45f, the same switchover took 204 ms with no error.

**Cause.** Unknown, since the nodes' logs were not kept. It may be a regression: the election's split landed between the two runs, and the long lease and the new rewind just before the first.
A wait for [the winner's restartpoint](failover-waits-for-a-restartpoint.md) on a busy disk is another guess.

**Test.** None shows it at will. The test that found it is unchanged.
