# A power cut left sound seats sick

**Found by** an independent tester of the core.

**How it showed.** After a power cut under inserts, all three seats called their data corrupt. Each waited for the others, so the shard stayed degraded and got no base backup.

**Cause.** The WAL has no images of free space maps, so their pages can stay torn. PostgreSQL blanks such a page, but counts a failed checksum, and the node took any count for damage.

**Fix.** The node blanks bad pages of free space and visibility maps before PostgreSQL starts. The count doesn't tell forks apart, and a client can write lines in the log, so neither could excuse a failure afterwards.

**Cost.** Each start reads those maps: 32 kB for each table, and a 3,000th of the data.

**Test.** `TestATornFreeSpaceMapIsNoDamage`.
