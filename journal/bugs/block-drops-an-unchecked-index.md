# A block could make a unique index over duplicates, if it dropped or undid it again (fixed)

**Found by** an independent tester of clients, as a lead, and by a developer. A tester of the first fix showed the form with a handler.

**How it showed.** A migration tests for duplicates by making a unique index in a `DO` block, and dropping it or raising an error that it catches. The block succeeded if the duplicates were on different shards.

**Cause.** The router compares the shards' keys after the statement, when the index is gone.

**Wrong at first.** A block that might have dropped the index was refused, even with no duplicate. One whose handler undid it still passed.

**Fix.** In a block that may do either, each shard reports digests of the index's keys as soon as it is made, and the router compares those.
A duplicate gives 0A000, as any violation across shards does in a block, since a handler might have caught it.

**Cost.** Such a block reads the table once more for each new index. If a shard has more than its share of 500,000 keys, or has not been migrated, or row security is forced on the table, the block is refused if the index is gone at its end.

**Test.** `TestSpanningConstraints/unique_definitions`.
