# A move stops at partitions by an enum's hash

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** The step fails with `violates partition constraint`. No row is lost.

**Cause.** Each row goes into the partition of the same name. An enum hashes by its OID, which differs between shards.

**Fix.** Where a partition key may depend on OIDs, rows enter by the root. The target notes where each went, in case the source takes it back.

**Limit.** That would run one owner's code as another if the partitions have several. Such a move still stops, and warns of it at its start.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`. `TestRowsThatAMoveChangesOrStopsAt` shows the limit, as an expected failure.
