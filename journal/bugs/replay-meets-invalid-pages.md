# A killed primary's replay panicked on invalid pages

**Found by** `dev chaos --door --seed 6102`, once. An independent tester of the core later staged it in two ways, and showed that it can stop a shard.

**How it showed.** `PANIC: WAL contains references to invalid pages`, at each start of a seat that had crashed as the primary. After a reboot of all machines that seat had the most WAL, and won every election.

**Cause.** Until a new primary's first checkpoint ends, `pg_control` keeps the promotion as its minimum recovery point. Restarted as a standby, it counted as consistent from there. A record with no image, for a file that was dropped later, was then fatal.
A hash index's vacuum writes such records, and so did [any change after some promotions](no-page-images-after-a-promotion.md).

**Wrong guesses.** The first search blamed index builds and stalled disks, and 20 kills under those showed nothing. The chaos run's data was not kept, so that it had this cause is likely, not proved.

**Fix.** Before such data starts, the node raises that point to the end of its log. A winner that still fails [makes way](../decisions/promotions.md).

**Cost.** One sync at the start.

**Test.** `TestAPrimaryThatCrashesBeforeItsFirstCheckpointReplaysPastADrop`.
