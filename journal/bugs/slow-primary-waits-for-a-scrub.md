# A slow primary keeps the lead while both replicas read their data (open)

**How it shows.** Both replicas have just crashed or been copied, and the primary is slow. It stays until one has been scrubbed, which [took 11.8 s at 6 GB](../decisions/six-gigabytes.md#a-slow-primary).

**Cause.** An unscrubbed seat leads only if no other can (promise A13), and a slow one can.

**Not fixed.** The replicas already scrub at the disk's speed, as a [starved primary's](../decisions/starved-primaries.md) only partner now does too. One would have to lead before that, and yet serve no page that it has not checked.

**Test.** `TestASlowLeaderYieldsWhileItsReplicasReadTheirData`, in the election's simulation, is expected to fail.
