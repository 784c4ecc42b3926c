# `lastval()` in a function gave a value that the session never drew

**Found by** an independent tester of short cuts and pooling, in release 0.3.0.

**How it showed.** A transaction inserted an order, and a function filed a line under `lastval()`. Nine of ten lines went to a wrong order.

**Cause.** The manual allows `currval` and `lastval` only for what the same statement has drawn. The router checked just that the statement might draw something. The node then brought a sequence level on the client's own backend, and `lastval` gave that draw. `currval` could also miss a later draw on another shard.

**Fix.** For such a statement the node brings sequences level on a backend of its own. That costs one more query.

**A failed fix.** We first had the backend forget all its draws before such a statement, and turned the error into 0A000. An independent tester of that fix showed that an exception handler then swallowed the error and stored NULL, and that a deferred trigger's `currval` failed. We undid it.
The next tester found that serials then fell in a block that had made or renamed their sequence, which the node's backend could not see. Such a block now uses its own, as before (`a_recall_of_a_new_sequence`).

**Second fix.** `lastval` and `currval` still missed a later draw on another shard, and still saw the node's own draws after DDL or after a statement that drew nothing.
A router now tells the node when the transaction may have drawn elsewhere, and the node knows of its own draws. It then marks what the backend has, before the statement runs. Both functions are wrapped, and refuse a marked or missing value with 0A000, which no handler can catch.
Nothing is forgotten, so what the statement draws itself is given as before. The manual never promised more.
At first any draw elsewhere outdated every sequence. An independent tester of the fix found that a serial key then stopped a trigger's `currval` of another. The router now names the sequences.

**Cost.** Each call runs a function of ours. In a database whose functions call either, a block's sequences are brought level on the node's own backend.

**Third fix.** A backend forgets its draws when the transaction ends. A later transaction's `currval` then failed with 55000, and code that caught this went on as if the session had never drawn.
A session now remembers the last 64 sequences of sharded tables that it may have drawn from. For those, and then for `lastval`, the error is a refusal, which no handler can catch. That costs one `SET LOCAL` before a statement that may call either.

**Fourth fix.** An independent tester found that an insert of no rows then counted as a draw, since the router went by the plan. A later `lastval` under a handler was refused, where PostgreSQL runs the handler.
A node now says from which of a statement's sequences its backend has not drawn, and the session forgets those. That costs one more call after a statement that may draw, only in a database whose functions call `currval` or `lastval`.
A door now also keeps the session's list, so a move no longer empties it.

**Fifth fix.** A handler still missed an earlier transaction's draw from a sequence that feeds no sharded table, or one in dynamic SQL, since no plan names those. Both functions now refuse whenever the backend has no value.
That replaces the third and fourth fixes, whose lists are gone from routers and doors.

**Cost of that.** Code that tries `currval` first, and draws in a handler, is refused. To give it the right value, a node would have to search `pg_locks` after each statement that may draw, and would still miss those that fail.

**Tests.** `TestDrawsOnSeveralBackends/a_recalled_value` and `a_recall_after_a_commit`.
