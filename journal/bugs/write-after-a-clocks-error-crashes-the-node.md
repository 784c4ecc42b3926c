# A write after a clock's error crashed the node

**Found by** an independent tester's record of clients, once, under wrong clocks. The code was the same in release 0.3.0.

**How it showed.** A new primary's node ended with a nil pointer in `passHold`. Nothing was lost.

**Cause.** A stream's first request can fail before it is admitted, as when the shard's clock is far behind the session's. The stream stayed open, and a later write asked an order of commits that it had never joined. That the tester's run took this path is likely, not proved.

**Fix.** Such a write is refused, and its transaction gets 40001.

**Test.** `TestAStreamThatAClockKeptFromBeginningWritesNothing`, which crashes in the same place without the fix.
