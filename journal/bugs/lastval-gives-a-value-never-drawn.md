# `lastval()` in a function gave a value that the session never drew

**Found by** an independent tester of short cuts and pooling, in release 0.3.0.

**How it showed.** A transaction inserted an order, and a function filed a line under `lastval()`. Nine of ten lines went to a wrong order.

**Cause.** The manual allows `currval` and `lastval` only for what the same statement has drawn. The router checked just that the statement might draw something. The node then brought a sequence level on the client's own backend, and `lastval` gave that draw. `currval` could also miss a later draw on another shard.

**Fix.** For such a statement the node brings sequences level on a backend of its own. That costs one more query.

**A failed fix.** We first had the backend forget all its draws before such a statement, and turned the error into 0A000. An independent tester of that fix showed that an exception handler then swallowed the error and stored NULL, and that a deferred trigger's `currval` failed. We undid it.
The next tester found that serials then fell in a block that had made or renamed their sequence, which the node's backend could not see. Such a block now uses its own, as before (`a_recall_of_a_new_sequence`).

**Still open.** `lastval` and `currval` miss an earlier statement's later draw on another shard. They also still see the node's own draws while DDL has the sequence locked, in a block that has run DDL, or after a statement that then drew nothing. The router could give the backend the session's true last values.

**Test.** `TestWhatShardsDecideAlone/a_recalled_value`. Its part `after_a_draw_on_another_shard` is expected to fail.
