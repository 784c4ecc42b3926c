# A block's new idle_lock_timeout had no effect

**Found by** an independent tester of clients, in release 0.4.0.

**How it showed.** A block locked a seat, raised `zoneproof.idle_lock_timeout` to a minute, and was still rolled back after 2 s.

**Cause.** The limit travelled only with a stream's first request.

**Fix.** A `SET`, `RESET` or `ROLLBACK TO` that changes it tells each open stream's node, in a new field of `wire.Client`. A node of 0.4.0 ignores that.

**Cost.** Such a statement waits for one call to each of the transaction's shards.

**Test.** `testIdleLock`, in the router's tests of sessions.
