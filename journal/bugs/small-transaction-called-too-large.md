# A small transaction that pinned the WAL was told that it was too large

**Found by** the developer, in a full run of the tests: `TestASmallTransactionThatPinsTheWALIsToldToRetry` got 54000 for 40001.

**Cause,** from reading and the log's times. The node tells what a transaction wrote from the rise in PostgreSQL's total as its backend exits. A busy backend adds a whole second of its own writes at once, and one did so just then.

**Fix.** What the other backends have added meanwhile is taken off. The share of one that exits in that same moment is not known. So if that one had been writing or vacuuming for over a second, the answer is 40001.

**Cost.** A transaction that is indeed too large then learns so only at its next try. One that exits after less than a second's writes still counts, which matters only if those are half of the limit.

**Test.** That one. It freezes the small transaction's backend, and has another add its WAL to the total while the node waits for the exit. In `TestASmallTransactionIsNotBlamedForABackendThatExits`, the other one exits.
