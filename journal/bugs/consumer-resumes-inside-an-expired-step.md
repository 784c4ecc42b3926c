# A consumer resumed inside a step that had expired

**Found by** a developer, from a lead in the code. It was shown with the command's code against a scripted router, and not on a cluster, where it takes a delay of 250 ms between two blocks.

**How it showed.** `changes --shard all --state` refused an added shard whose first step had partly expired. Run again, it printed the rest of that step, with no word of the rows before.

**Cause.** A log can begin inside a step. Its first block has that place and no lines, and the tenure from before the step. The command took that for a place before the shard's first step, and saved it.
A consumer of the oldest changes could likewise print the rest of a step before its source's earlier lines.

**Fix.** A start at the oldest change passes on no place inside a transaction until it has a line (`consumer/routers.go`).

**Cost.** None.

**Test.** `TestAConsumerSavesNoPlaceInsideAStepThatHasExpired`.
