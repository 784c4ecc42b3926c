# `now()` could go back after a recovered commit

**Found by** a developer of the door, from reading, in release 0.3.0.

**How it showed.** It was never seen. It takes a commit whose reply is lost, and a next shard whose clock is behind by more than the recovery took.

**Cause.** The shard's time came only with the reply.

**Fix.** The search for a commit also gives the time in its WAL record, which is by the clock of the primary that made it. Nodes of earlier releases give none.

**Test.** `TestARepeatedCommitTellsItsShardsTime`, `TestAFenceSettlesAnotherRoutersCommits`.

**Still open.** After this fix, an independent tester's record still had a session's `now()` fall six times in 67,122 transactions under wrong clocks. That was not traced, and has no test. It may be the documented fall after a 40001 for a clock that is far behind.
