# `lastval()` in a function gave a value that the session never drew

**Found by** an independent tester of short cuts and pooling, in release 0.3.0.

**How it showed.** A transaction inserted an order, and a function filed a line under `lastval()`. Nine of ten lines went to a wrong order.

**Cause.** The manual allows `currval` and `lastval` only for what the same statement has drawn. The router checked just that the statement might draw something. The node then brought a sequence level on the client's own backend, and `lastval` gave that draw. `currval` could also miss a later draw on another shard.

**Fix.** Just before such a statement, the backend forgets all its draws. If it then has none to give, the statement gets 0A000, as the manual says.

**Cost.** One small command for each such statement. One that recalled an earlier statement's draw, and was right by luck, is now refused.

**Test.** `TestWhatShardsDecideAlone/a_recalled_value`.
