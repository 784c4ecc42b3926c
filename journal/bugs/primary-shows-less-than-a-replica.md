# A connection reads less from the primary than it did from a replica (open)

**Found by** an independent tester of the core, in release 0.4.0.

**How it shows.** A connection reads a new value from a replica, and then the old one from the primary, in one epoch. It takes a committing backend that gets no core for that long.

**Cause.** A primary logs a commit before its snapshots have it, and a replica replays the record as soon as anyone flushes it. A session keeps the position of each answer, but only replicas must reach that. The primary's read does wait at the gate, but after its snapshot.

**Not fixed.** A cure is to have such a read wait, before its snapshot, for the commits of its keys that are under way. `commits.Order` counts those already.

**Test.** `TestACommitThatQueriesCannotSeeYet`, in its part "a read after a replica's", is expected to fail.
