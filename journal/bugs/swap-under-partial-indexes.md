# A swap under partial unique indexes was stored

**Who found it.** A reviewer of release 0.3.0's answers.

**How it showed.** One `UPDATE` swapped which of two shards' rows was sold and which held, under an index for each state. PostgreSQL gives 23505 in either order.

**Cause.** A key counted as freed only if its own columns changed, and not if its row left the index.

**Fix.** Such an update also reports what the index read of the old row. If another shard has stored that key, the router asks whether the old row was in the index and the new one is, and then refuses the statement like any swap.
Refusing without those questions would have stopped an `UPDATE` that picks one of several bids for a seat.

**Cost.** Handing a key from one shard's row to another's in one statement gets 0A000, where PostgreSQL's answer depends on its order. So does a function that frees it first.
The first fix [refused harmless updates](update-under-a-partial-index-is-refused.md), and [some swaps still passed](unseen-swap-under-partial-indexes.md).

**Test.** `passed keys`, in `TestSpanningConstraints`.
