# With `wal_recycle`, a restartpoint could replace acknowledged WAL

**Found by** an independent tester of storage and recovery, by reading. Nobody has seen the loss itself.

**Cause.** A node makes blank segments ahead of a walreceiver that lags. To recycle a segment, PostgreSQL picks a free name, syncs the old
file and renames it, under a lock that the node can't take. The node could make that name meanwhile, and the walreceiver fill and acknowledge
it. The node's other writers of WAL were already off under that setting, which is not the default.

**Fix.** It makes no spare segments while `wal_recycle` is on.

**Cost.** Not measured. Recycled segments serve the same purpose.

**Test.** `TestNodeMakesNoSegmentWhilePostgreSQLRecyclesThem` shows that the node makes none. It doesn't stage the race.
