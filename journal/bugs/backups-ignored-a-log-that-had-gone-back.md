# Backups stored nothing after a log had gone back

**Found by** an independent tester of backups.

**Symptom.** All three disks of a shard were put back, and it served with no vouch. `status` called each new moment restorable, but a restore had the undone rows and none of the new ones.

**Cause.** The seats elected the lost epoch's number again. A history contains every position of its present epoch, so the primary continued a head that ended past its WAL, and dated it anew.

**Fix.** Such a shard now [refuses](old-disks-were-believed.md), if a router knows better. Whether or not one does, a primary [begins a new span](../decisions/sightings.md#the-archive-rule-24)
if the head ends past its log, or in other bytes. `status` reports the gap.

**Cost.** A checksum of one page for each chunk.

**Test.** `TestBackupsFollowALogThatHasGoneBack`.
