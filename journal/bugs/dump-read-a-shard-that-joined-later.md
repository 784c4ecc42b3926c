# A dump read a shard that had joined since its cut

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** After `zoneproof.begin_dump()`, a shard joins and is given rows. `COPY` then prints those twice. `zoneproof dump --live` failed at its last check, so only other clients were misled.

**Cause.** The copy was planned for all present shards, and the new one took a snapshot of its own.

**Fix.** It fails with 40001 if it needs a shard that the cut lacks.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`.
