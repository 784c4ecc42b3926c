# A vouch that loses writes sets sequences back

**Open.** A tester of the operator's tools wiped two seats of shard 0, and vouched for the third, which lacked the last writes. A serial key was then given again, though its row was safe on shard 1.

**Cause.** A sequence's position is among the lost writes. The values that were drawn are on other shards, or with clients.

**Why it stays.** Nothing that survives says how far the sequence had got, so no jump is sure to be far enough. The largest stored key would cover columns' values, but not those of a bare `nextval`.
The safe course is to refuse `nextval` until the operator has moved each sequence. That would stop inserts after every such vouch, also one that lost nothing, and has not been tried.
The manual has the operator move them.

**Test.** `TestNoKeyIsGivenAgainAfterAVouch` is expected to fail: 6 keys are given twice.
