# Overload alone kept failing shards over

**Found by** an independent tester of overload.

**How it showed.** 5,000 connections bought across three shards whose seats all shared the same cores. Each primary soon gave way to a seat that "would serve clearly better", and so did its successor.

**Cause.** The process that carries a shard's load runs late on full cores, and a replica's nearly idle one doesn't. In one run the primary was 30 to 70 ms late, with round trips of 30 to 60 ms and flushes of 50 to 160.
Its replicas, on the same cores and disk, were at most 5 ms late. So the slowness followed the lead. A seat's record should have ended the chase, but it left out the lengthened round trips, and replaced the wait for cores where it should have added to it.

**Fix.** A primary counts only what would stay behind (`preference/burden.go`). If its own machine is 90% full, and the other's would be with this shard's load, it leaves out its lateness, and as much of its round trips and flushes as that can explain.
It goes by the worst lateness of the last seconds, since the readings don't rise together. The record now has the round trips, and adds to the wait for cores.

Counting nothing on full machines would have been simpler, but would keep a primary on a failing disk for as long as a sale lasts. The 90% is the one that a swamped primary already asks of its only partner, so both rules mean the same by room.

**Cost.** A primary that others starve leaves for a machine that is over 90% full only by the difference in their load.

**Tests.** `TestALeaderThatItsOwnLoadMakesLateStays` and `TestLatenessThatFollowsTheLeadTriesEachSeatOnce` fail without the fix. `TestALateLeaderLeavesForAMachineWithRoom` and `TestASlowDiskIsLeftOnFullMachines` keep it from going too far.
On four cores, the tester's script saw two failovers and 81 commits in doubt from 0.4.0, and sees none now. A primary that is starved into silence [gets longer now](starved-primary-taken-for-lost.md).
