# `changes --shard all` printed a moved row's lines out of order

**Found by** an independent tester of connectors. Release 0.3.0 has it, and it takes no fault.

**How it showed.** A step had expired from its target's log, but not from its source's. From the oldest change, a seat's sale came before its older insert and the step's delete, so a copy lost the seat.

**Cause.** A shard's lines waited only at a `move` line, and that had expired.

**Fix.** A shard whose oldest change has a tenure waits until every other has delivered what it retains from before that. `streams()` now gives each shard's tenure, so that none is awaited for ever.

**Cost.** Such a start waits for a shard that is down. Behind a router of an earlier release, it doesn't wait at all.

**Test.** `TestAShardWhoseStepHasExpiredWaitsForTheOthers`.
