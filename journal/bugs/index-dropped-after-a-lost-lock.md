# `DROP INDEX CONCURRENTLY` got 40001, and was applied

**Found by** an independent tester of short cuts and pooling, in release 0.3.0.

**How it showed.** A migration held a session's advisory lock, and shard 0 failed over. Its concurrent drop or build then said that nothing was applied, but had been done on every shard.

**Cause.** A session's locks are confirmed at the commit. These statements' steps commit by themselves, before that.

**Fix.** Whatever runs outside a transaction confirms the locks first, and then gives its true outcome. A build confirms them again before the step that makes its index valid. A loss after that ends the session at its next statement.

**Cost.** One more request to shard 0 for a build, if the session holds a lock.

**Test.** `TestAConcurrentBuildOrDropDoesNothingOnceItsLockIsLost`.
