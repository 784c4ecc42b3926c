# A block could make a unique index over duplicates, if it dropped it again

**Found by** an independent tester of clients, as a lead, and by a developer.

**How it showed.** A migration tests for duplicates by making a unique index in a `DO` block, and dropping it. The block succeeded if the duplicates were on different shards.

**Cause.** The router compares the shards' keys after the statement, when the index is gone.

**Fix.** Such a block gets 0A000, and is undone.

**Cost.** It is refused even if there is no duplicate. So is a block that drops anything, and whose handler undoes a new unique index.

**Test.** `TestSpanningConstraints/unique_definitions`.
