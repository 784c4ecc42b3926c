# Preparing a step or a join had no deadline

**Found by** a reviewer of the code of release 0.3.0.

**How it shows.** The source's backend stalls as it prepares a step. The slice's writers then wait for as long as that lasts. In a join, all of that shard's writers would.

**Cause.** The node kept its hold until PostgreSQL answered, so that no part could be prepared after the hold's end.

**Fix.** It gives up after 5 s, and answers with an error, so the router aborts. A part that is prepared afterwards can never commit, and is settled like any that has no router.
Ending the backend was rejected: only SIGKILL reaches a stalled one, and that restarts PostgreSQL.

**Limit.** The stalled backend keeps its own locks, as a client's would. So new rows get in, but updates of the slice's rows still wait.

**Cost.** On a disk that takes over 5 s to flush, a step is tried again, and a join fails.

**Test.** `TestAStepGivesUpOnABackendThatStallsAsItPrepares`. A join uses the same function. A first test stalled the target, and passed without the fix.
