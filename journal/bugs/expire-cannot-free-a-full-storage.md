# `expire` can't free a full storage (open)

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** With no block left, `backup expire` says "no space left on device" and removes nothing, though old base backups are due.

**Cause.** It records what has expired in a file before it removes any.

**Left to try.** If that write fails, remove one file that is due, and write again.

**Test.** `TestABucketsQuirksAndFaultsCostNoBackup/no_room` is expected to fail.
