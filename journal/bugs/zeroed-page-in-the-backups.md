# A replica's zeroed page stayed in the backups

**Found by** an independent tester of backups, in release 0.3.0.

**How it showed.** A replica took a full base backup between its disk's fault and its next scrub. Restores lacked 185 rows until the next full one, and `backup verify` passed.

**Cause.** A base backup checked only checksums, which a blank page, an old page and a short or missing file all pass.

**Fix.** Before it stores a part, the replica scrubs all that the part stands for: the pages in it, those past a file's end, the files that it lacks, and `pg_xact` and `pg_multixact`. A finding makes the seat sick, and the other replica goes on from the last good part.

The scrub comes after the reading. A page that was stale then is still stale, unless replay has put an image over it. That image lies between the backup's start and its end, so a restore replays it too.

To take a full backup whenever a seat is found damaged would have left the moments in between wrong.

**Cost.** A base backup reads each page twice, the second time past the kernel's cache.

**Test.** `TestBaseBackupTakesNothingStale`.
