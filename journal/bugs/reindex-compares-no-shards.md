# `REINDEX` compares no two shards

**Open.**

**Who found it.** An independent tester of clients and connectors.

**How it shows.** The `IMMUTABLE` function in a partial unique index's condition is replaced by one that takes in more rows. `REINDEX` then succeeds, although two shards have one key. PostgreSQL gives 23505.

**Cause.** Each shard rebuilds its own index, and no router compares their keys. `zoneproof.check_constraints` is what does that.

**Fix.** None was tried. The router would have to merge the shards' keys first, under a lock on all of them.

**Test.** `other rows/rebuilt index`, in `TestSpanningConstraints`, which is expected to fail.
