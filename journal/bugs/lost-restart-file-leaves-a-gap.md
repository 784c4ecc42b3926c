# A slot that had lost a small file skipped commits in silence

**Found by** an independent tester of the change stream.

**How it showed.** A replica lost its files in `pg_logical/snapshots` while writes overlapped. It later took over, and 85 of 23,970 confirmed rows were in no seat's stream. Nothing halted.

**Cause.** A slot that has moved restarts from such a file. Without it PostgreSQL gives no error. It skips commits until the open transactions have ended. If it meets a later file first, it
takes that up, and sends only the rest of the transactions that were open there. The node judged a slot by its confirmed position alone.

**Fix.** Every walsender must prove its footing before anything that it sends is used (`decode/footing.go`). It logs where it became consistent. That must be where the slot restarts, or else
be reached with no file, and no later than the log's tip. Otherwise the seat drops the slot, and a peer decodes. A damaged file counts as a lost one.
A replica also looks for the file whenever it looks at its slot, so it doesn't go on counting as a spare. That covers a copy that inherits the hole too.

**What would not do.** The file's absence alone proves nothing, since a slot that has yet to move has none. To compare only the consistent point with the tip, as the tester proposed, passes the
half transaction.

**Cost.** The proof reads PostgreSQL's log lines. If a release of it changed their words, streams would halt, and every test of them would fail.

The files in `pg_logical/mappings` got [a proof of their own](lost-mapping-drops-a-column.md) later.

**Tests.** `TestASlotThatHasLostItsFileDecodesNothing`, `TestAReplicaReplacesASlotThatHasLostItsFile`.
