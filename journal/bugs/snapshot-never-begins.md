# A snapshot never began beside rollbacks, and ended an open checkout

**Found by** an independent tester of the change stream, as two bugs.

**How they showed.** Under overlapping jobs of 4 s and 100 rollbacks a second, a consumer's snapshot failed in silence for as long as the load lasted.
And a checkout that was idle for 4 s after a write got 40001 when a consumer asked for a snapshot.

**Cause.** The snapshot was a new slot's. That lists every transaction since the oldest open one that has not committed, and has room for a few hundred. The slot also waits on each open writer's lock,
which `idle_lock_timeout` took for a blocked client.

**Fix** (`decode/moment.go`). The node exports an ordinary snapshot, and finds its position in the WAL. It looks until the writers that were open at its start have ended, and takes no lock.
So every commit that the snapshot doesn't see is in the WAL that it has read, or later. The position follows the last commit that the snapshot sees. Unseen commits before that one are added to the exported file,
once they show, and only then is it imported.

| Other options | Why not |
|---|---|
| Try again until no commit was passed | Under load some commit is nearly always waiting for the disk |
| Hold commits for a moment | Consumers never slow writes |
| Leave what the snapshot sees out of the later lines | Lines carry no transaction's number, and the position would not resume on another seat |

**Cost.** The node edits a file of PostgreSQL's. It keeps the lines that it doesn't know, since a first version that wrote them all would have suited only some minor releases.

**Tests.** `TestASnapshotBeginsBesideRollbacksAndWaitsOnNoLock`, `TestEachSnapshotHasExactlyTheCommitsBeforeItsPosition`. `TestASnapshotErasesNoCommitThatIsUnderWay` was staged anew, since no slot waits now.
