# A lookup misses rows that a shard's restore brings back (open)

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** `backup restore-shard` takes back an update whose old entry a sweep has since removed from another shard. A scan finds the row, but a `SELECT` or `DELETE` by the global index doesn't.

**Cause.** A shard that loses commits distrusts only its own entries. The others still answer from theirs. By the code, a vouch for an old disk does the same, and unique constraints across shards rely on the same entries.

**Left to try.** Have a loss on one shard mark the index on all of them.

**Test.** `TestARestoredShardAgreesWithTheOthers/lookups` is expected to fail.
