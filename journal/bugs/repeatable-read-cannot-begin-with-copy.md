# `REPEATABLE READ` can't begin with a `COPY` to two shards (open)

**Found by** an independent tester of SQL across shards, in release 0.4.0.

**How it shows.** Such a transaction gets 0A000, at every retry, if its first statement is a `COPY FROM` with rows of two shards. After `SELECT FROM zoneproof.shards()` it works.

**Cause.** A `COPY FROM` is placed with `wire.NoSnapshot`, so `widenFor` never sees it. `CheckIsolation` then refuses its second shard.

**Not fixed.** A cure is to count it as a first query, before its probe.

**Test.** `TestOpenBugsOfPlainSQL`, in its part "a snapshot that begins with COPY", is expected to fail.
