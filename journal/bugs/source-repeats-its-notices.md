# An insert's source repeats its function's notices

**Found by** an independent tester of SQL across shards, who saw `INSERT ... SELECT g, f(g)` call a volatile `f` for every row on every shard.

**How it shows.** If `f` raises a notice, the client gets it once from each shard. The rows are right.

**Cause.** Each shard runs a source that reads no table whole, and keeps its own rows. The planner allows that only for functions that it has read, and that
only compute. One that writes, notifies, draws or reads a running clock is refused with 0A000, so nothing lasting is repeated. `RAISE NOTICE` counts as computing.

**Not fixed.** A router can't tell the source's notices from those of triggers, which each shard raises only for its own rows. To count `RAISE` as an effect
would refuse inserts that work. A cure is to run such a source once, and to pass its rows on as `execute/sourced` does.

**Test.** `TestDefaultsBelongToTheirTransaction`, in its part "a source".
