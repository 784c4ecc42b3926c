# One shard's commit was left in doubt, or failed for nothing

**Found by** an independent tester of the door, in release 0.3.0.

**How it showed.** With the router frozen, these got 08007: a write with a value of over 1 MB or a flushed `Bind`, `SELECT 1` before a write, and a `COMMIT` that was chained or flushed after a savepoint or a `SET`. A lone write of several requests that was not applied got 40001.

**Cause.** An answer was left with the door only if the commit ended its round. A round with a portal from an earlier one was run again without it. A statement with no table went to a random shard, so the second run took another course. And a bookmark before a commit made the door drop the round's input.

**Fix.** An answer comes with the messages that have yet to run, and a chain's modes. An open portal rules out running again. A repeated round keeps to the commit's shard. A lone write's bookmark has its messages, for the next router to run.

**Cost.** Such a lone write's text and values go back to the door. A router of release 0.3.0 gives 08007 for an answer that has a sequel.

**Test.** `a lost answer` and `a lost commit`, in `TestSessionsMove`.
