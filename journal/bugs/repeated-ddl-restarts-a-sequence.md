# Repeated DDL gave keys again

**Found by** the developers, who had listed it as a limit.

**How it showed.** A vouch lost the `CREATE TABLE` of a table with a serial key, whose rows were safe on other shards. The operator repeated it, as the manual says, and the sequence began at 1 again.
By reading, a lost `shard_table` could not be repeated at all once the vouch had stopped its table's sequence, since that counted as used.

**Cause.** Sequences were [stopped](vouch-sets-sequences-back.md) only once, before the shard first served.

**Fix.** Repeated DDL ends by stopping each sequence that it has made or changed. It may interleave one that is stopped.

**Cost.** One more `setval` for the operator.

**Test.** `TestRepeatedDDLGivesNoKeyAgain`.
