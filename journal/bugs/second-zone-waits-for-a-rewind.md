# Writes wait for a returned seat if the next zone is lost

**Found by** timing faults on a shard of 5.9 GB.

**How it showed.** A former primary returned, and its successor's zone was lost 10 s later. The shard took no write for 73 s, although only one zone was down.

**Cause.** Every write needs the returned seat, whose log has diverged. Rule 9 made it copy the whole shard, and on full cores the primary paused for 10 s in each GB of that.

**Fix.** It now [rewinds in place](../decisions/second-zone.md), and nothing that writes wait for is paced.

**Still open.** Writes wait for that rewind, which reads all of the seat's data once. They wait for a copy if the seat's disk was empty, or if the zone was lost while `pg_rewind` ran. Nothing is lost.
To acknowledge sooner [would put writes at risk](../decisions/second-zone.md#why-a-seat-doesnt-acknowledge-beside-its-data). `TestWritesGoOnDuringARewindWithAZoneDown` is expected to fail.

**Tests.** `TestASeatRewindsInPlaceWhenTheNextZoneIsLost`, `TestAFormerPrimaryRewindsOnlyWhileTwoOthersHoldItsWrites` and `TestOnlyACopyThatNoWriteWaitsForIsPaced`.
