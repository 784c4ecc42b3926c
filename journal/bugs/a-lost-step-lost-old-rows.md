# A shard that lost a step lost rows of any age

**Found by** the developers, who left it as a limit. An independent tester of known bugs then showed it on real processes.

**Symptom.** A key moves, and its new shard loses all three disks within seconds. After `backup restore-shard`, 0 of its 500 rows are left, though all had long been backed up. A vouch for an old disk does the same.

**Cause.** The step deleted the rows at the source, and nothing but the target's disks had them until its next round of the archive.

**Fix.** The source keeps [a consignment](../decisions/consignments.md), and the target repeats the step from that. It keeps it for a day if it can, since an old disk is usually older than the backups.

**Wrong guesses.**

- That the part could store the pieces in its own transaction. Its session is busy giving the rows.
- That the rows could be inserted under the step that follows every vouch. Its lines have the shard's old tenure, so a consumer could apply the source's deletes after them.

**Cost.** The source writes the moved rows once more, compressed, and its change stream decodes and skips them. `max_wal` doesn't count that WAL. Each piece is stored before it is sent, under the hold too.
A row that is deleted after a move stays in the consignment for up to a day, where only the superuser can read it. A large move waits while the target's backups fail.

**Tests.** `TestARestoredShardGetsBackTheRowsThatHadMovedToIt`, `TestAVouchedShardRepeatsTheStepsThatItHasLost`, and `TestARepeatedStepOutranksOnlyEarlierOwners`.
