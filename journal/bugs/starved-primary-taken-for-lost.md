# A primary that its own load starved was taken for lost

**Found by** an independent tester of overload.

**How it showed.** 4,500 connections sold and read across three shards, whose seats all shared the same cores. With no fault, primaries fell silent and were replaced, up to four times in 30 s. Each failover left commits in doubt.

**Cause.** A replica believes a silence more slowly only if its own ticks are late, or the whole machine is crowded. The kernel wakes a nearly idle replica on time, while the process that carries the load waits. Its successor then fared the same.

**Fix.** A replica also counts slowly if its primary's last heartbeat told of running late on full cores, and that load would fill the replica's machine too (`LeaderIsBurdened`). No rule rests on that count.
My first threshold was 20 ms of lateness, and a primary that had told of 8 was within a tick of being replaced. It is now 5 ms.

**Cost.** Such a primary that really hangs, or is cut off alone, is replaced after 2 s in place of 0.35. A closed connection and a verdict against its zone count at once, as before. One that is silent for longer is still replaced.

**Test.** `TestALateLeadersSilenceIsExcusedOnlyIfASuccessorWouldFareNoBetter`. With the cluster on two cores, the tester's script saw 3 and 4 failovers before. It saw none in two runs at the first threshold, and none in one at the last.
