# A long read failed with its router

**Found by** an independent tester of the door, in release 0.3.0.

**How it showed.** Of 14 reads that had run for 11 s when their router was killed, 9 got 40001, "the shard is overloaded".

**Cause.** All the time since the request counted as waiting, so the second attempt had no patience for a backend.

**Fix.** It all counts only where the shard has no primary. Elsewhere at most half of the limit is spent, also for the search for a commit.

**Cost.** A request that had queued on an overloaded shard may queue for 4.5 s more after a move.

**Test.** `TestALongStatementHasTimeLeftOnTheNextRouter`.
