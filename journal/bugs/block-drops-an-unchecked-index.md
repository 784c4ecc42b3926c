# A block could make a unique index over duplicates, if it dropped it again (partly open)

**Found by** an independent tester of clients, as a lead, and by a developer.

**How it showed.** A migration tests for duplicates by making a unique index in a `DO` block, and dropping it. The block succeeded if the duplicates were on different shards.

**Cause.** The router compares the shards' keys after the statement, when the index is gone.

**Fix.** Such a block gets 0A000, and is undone.

**Cost.** It is refused even if there is no duplicate. So is a block that drops anything, and whose handler undoes a new unique index.

An independent tester also had one refused that makes a table `LIKE` a sharded one, and drops it.

**Still open.** That tester showed that a block still succeeds if a handler undoes the index. Nothing is stored. To refuse it would end blocks that are right today.

**Test.** `TestSpanningConstraints/unique_definitions`, whose subtest is expected to fail.
