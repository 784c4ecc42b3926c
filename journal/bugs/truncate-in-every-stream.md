# A reference or unsharded table's TRUNCATE was in every shard's stream

**Found by** an independent tester of the change stream, in release 0.3.0.

**How it showed.** A transaction truncated a reference table and filled it again. A consumer of all shards with one copy got another shard's `truncate` after shard 0's inserts, and erased those.

**Cause.** The decoder left out a copy's rows, but not its truncation. And the manual didn't say that a `truncate` covers only its own shard's rows, which matters for sharded tables too.

**Fix.** Off shard 0, a plain `schema` line takes its place. The decoder learns that a table is unsharded from a row of `zoneproof.vacant`, which follows the statement in the WAL. A fact in its definition would have given `shard_table` a new line.
A row that an `AFTER TRUNCATE` trigger writes on that shard comes first, and the line then stays. The manual has the rule.

**Why not drop the line.** A seat of an earlier release may decode the same commit. It would give later lines other positions, and an earlier one another `last`.

**Cost.** If a failover between seats of two releases has that very commit decoded twice, this one line can differ between deliveries. Neither form changes a row of its shard.

**Tests.** `TestStreamHasEachChangeOfAReferenceTableOnce`, `TestOnlyShardsThatStreamATablesRowsStreamItsTruncation`.
