# A function's cursor on a replica missed rows that had moved

**Found by** an independent tester of moves, in release 0.3.0.

**How it showed.** In a block on a replica, a function opened a cursor whose query called a volatile function. A step moved the key, and the next `FETCH` gave orders with no tickets.

**Cause.** A `FETCH` of a cursor that the router doesn't know named no hashes, so no node compared tenures. Nor did a function that fetched from a declared one.

**Fix.** The transaction remembers the hashes of all its statements with volatile code, and its first such map. Whatever may read a cursor names those.

**Cost.** Such a fetch also gets 40001 if only another statement's rows have moved.

**Test.** `TestAStepHidesNoRows/from_a_cursor_that_code_opens_or_reads`.
