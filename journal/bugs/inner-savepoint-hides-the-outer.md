# A failed try's savepoint hid that of the try around it

**Found by** an independent tester of SQL, from reading. It was never shown on a cluster.

**Cause.** The router's own savepoints had one name, and shards keep one whose work has failed. So undoing an outer try went back only to the inner one. An `ON CONFLICT` that was planned again might have run over its own first rows.

**Fix.** Each name has the savepoint's depth.

**Test.** `TestAnUndoGoesPastAnInnerTryThatFailed`.
