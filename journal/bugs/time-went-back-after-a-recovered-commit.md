# `now()` could go back after a recovered commit

**Found by** a developer of the door, from reading, in release 0.3.0.

**How it showed.** It was never seen. It takes a commit whose reply is lost, and a next shard whose clock is behind by more than the recovery took.

**Cause.** The shard's time came only with the reply.

**Fix.** The search for a commit also gives the time in its WAL record, which is by the clock of the primary that made it. Nodes of earlier releases give none.

**Test.** `TestARepeatedCommitTellsItsShardsTime`, `TestAFenceSettlesAnotherRoutersCommits`.

## Two more causes

After that fix, an independent tester's record still had a door's session's `now()` fall six times under wrong clocks, with no 40001. Its details were not kept. Reading found two ways for that to happen:

- A router that took over a session cut its floor to 5 s past its own clock, which may be the slow one. It now takes the whole floor, and leaves a forged one for the shards to refuse.
- Any error on a shard that was over 5 s behind dropped the floor, even 23505, or one that the client never saw. Now only a 40001 that reaches the client does.

The same load, with doors hopping, showed seven falls on release 0.3.0. The one that was examined came after a wait of 5 s, which is the first cause. One run with both fixes showed none.

**Tests.** `TestWhatASessionHasSeenMovesWithIt`, `TestOnlyARetryLetsTimeGoBack`.
