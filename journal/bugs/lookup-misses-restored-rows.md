# A lookup missed rows that a shard's restore brings back

**What remains is a [stated limit](../../docs/promises.md#assumptions).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** `backup restore-shard` takes back an update whose old entry a sweep has since removed from another shard. A scan finds the row, but a `SELECT` or `DELETE` by the global index doesn't.

**Cause.** A shard that loses commits distrusts only its own entries. The others still answer from theirs. By the code, a vouch for an old disk does the same, and unique constraints across shards rely on the same entries.

**Fix.** From its first status on, such a shard's primary says that it may have rows with no entry. Routers then add it to every lookup, and to every search for a unique key's rivals, until its indexes have no mark.
The router that compares its map also writes its entries again, for routers that start later and can't reach it.
Marking the index on all shards was rejected, since every lookup would then ask them all.

**Cost.** Each lookup asks one more shard meanwhile, and waits for its failovers. Each vouch has the shard's indexed columns read once.

**Limit.** Until those entries are written, a router that has not heard from the shard since the vouch can still miss such a row.

**Test.** `TestARestoredShardAgreesWithTheOthers/lookups`.
`TestARouterThatMissedAVouchFindsTheRowsThatItBroughtBack` shows the limit, and checks the stated limit.
