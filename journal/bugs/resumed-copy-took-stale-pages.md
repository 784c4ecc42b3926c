# A copy that went on under a new primary took stale pages

**Found by** an independent tester of the core.

**How it showed.** A primary was killed while a new disk copied it. The copy ended under the next primary, and then lacked an `UPDATE` from
long before. It gave the old rows to readers. If it led before its first scrub, the write was undone on all seats.

**Cause.** The copy's replay starts at the first primary's checkpoint. The promoted replica had never written its buffers out that far. Only
the link for pages made a giver pass that checkpoint, and a copy with under 32 MB left reads through PostgreSQL instead, whatever its size.

**Fix.** Each try has its primary end a checkpoint in its own epoch before any file is read ([proof](../decisions/pages.md)). To pass only
the copy's own checkpoint would not do for a replica, since the WAL after a promotion may lack the image of a torn page. The saved state has
a new format, so that no copy builds on one of 0.3.0's.

**Cost.** One immediate checkpoint on the new primary.

**Test.** `TestCopyThatGoesOnUnderANewPrimaryTakesNoStalePage`.
