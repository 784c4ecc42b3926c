# Beside moves, a sweep waited 5 s for each index

**Found by** an independent tester's checked load, in release 0.3.0.

**How it shows.** `sweep_global_indexes()` gave no answer in 60 s, during a join, moves and faults.

**Cause.** While the map is changing, a sweep waits 5 s between reading a shard's values and pruning (rule 33). It did so for each index in turn, and that load had seven or more.
That explains 35 s. The run was not repeated: a sweep also waits out each failover, and up to a minute for a shard's open writers.

**Fix.** It reads all of a shard's indexes, up to a million values, and then waits once.

**Cost.** A router holds up to 8 MB more for each of the eight shards that it sweeps at once.

**Test.** `TestASweepOfManyIndexesEndsBesideMoves`.
