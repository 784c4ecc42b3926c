# A connection reads less from the primary than it did from a replica

**Found by** an independent tester of the core, in release 0.4.0.

**How it showed.** A connection reads a new value from a replica, and then the old one from the primary, in one epoch. It takes a committing backend that gets no core for that long.

**Cause.** A primary logs a commit before its snapshots have it, and a replica replays the record as soon as anyone flushes it. A session keeps the position of each answer, but only replicas had to reach that. The primary's read did wait at the gate, but after its snapshot.

**Fix.** A session also keeps the highest position that a replica has given it, and sends that to the primary. The primary notes its durable position as it sends PostgreSQL anything that may commit.
Before its snapshot, a request waits for those commits of its keys that began below its position, and have not returned. Rule 19 already makes it wait for the end of a prepared part.

Such a commit may be a statement that runs for hours, or waits for the reader's own lock. So after 5 ms the node passes the gate, takes a snapshot, and reads the WAL since the oldest of them began. The wait ends if the snapshot has
every commit up to the request's position. All who wait share that reading, and it goes on from where the last one ended. A request whose commit still doesn't show after 9 s gets 40001.

**Not taken.** Waiting for each such commit alone would have made reads wait for writes' locks. `pg_stat_activity` doesn't show that a backend has logged its commit. Listing every commit as the WAL passes would cost all checkouts a little.

**Cost.** Each commit reads the gate's position and enters a map. A connection that has read no replica waits for nothing. One that has can wait for a round of the gate and a query, once after each replica's answer,
beside a long write of the same keys. The first of those reads all the WAL since that write began.

**Limits.** WAL that checkpoints have removed counts as shown, so a backend would have to be held for that long. Both the router and the primary must be of this release.

**Test.** `TestACommitThatQueriesCannotSeeYet`, in its parts "a read after a replica's" and "a write that has yet to commit".
