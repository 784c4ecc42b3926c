# A move stops at partitions by an enum's hash (open)

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** The step fails with `violates partition constraint`. No row is lost.

**Cause.** Each row goes into the partition of the same name. An enum hashes by its OID, which differs between shards.

**Left to try.** Insert through the root, as a dump does.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard/move-stops-at-an-enums-hash` is expected to fail.
