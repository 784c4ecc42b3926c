# A panic outside a transaction ended the process

**Found by** an independent reviewer of the design, by reading. No such panic was seen.

**How it would show.** A bug that one request sets off ends a node or a router. The request is sent again, and ends the next.

**Cause.** Only a node's jobs and a router's sessions recovered. Calls to a node, grouped and cached reads, a session's early writes of entries and the mover ran on other goroutines.

**Fix.** They run under package `panics`. A call answers that the node is unavailable, which says nothing of what was done. A read runs again alone, as a job. A step or a join fails, and is tried again.

**Cost.** A panic under a lock that no `defer` frees leaves that lock held.

**Test.** `TestAPanicEndsOnlyItsOwnCall`. The other places have no seam through which a test could panic.
