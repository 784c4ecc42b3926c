# `REINDEX` compared no two shards

**Who found it.** An independent tester of clients and connectors.

**How it shows.** The `IMMUTABLE` function in a partial unique index's condition is replaced by one that takes in more rows. `REINDEX` then succeeds, although two shards have one key. PostgreSQL gives 23505.

**Cause.** Each shard rebuilds its own index, and no router compares their keys. `zoneproof.check_constraints` is what does that.

**Fix.** After any `REINDEX`, the router merges the shards' keys of each such index whose condition calls a user's function or operator. It holds up writers only to confirm a duplicate.

**Cost.** Those keys are read once more. A `REINDEX` that no transaction holds has rebuilt the index by the time that it fails.

**Refused.** Nothing can be compared above `READ COMMITTED`, or for a role that may not read all the table's rows. Such a `REINDEX` at first went through unchecked, so as not to stop sound rebuilds. It now gets 0A000 before it starts.

**Tests.** `other rows`, in `TestSpanningConstraints`.
