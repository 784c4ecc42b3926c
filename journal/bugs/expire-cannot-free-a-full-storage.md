# `expire` can't free a full storage

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** With no block left, `backup expire` says "no space left on device" and removes nothing, though old base backups are due.

**Cause.** It records what has expired in a file before it removes any.

**Fix.** If that write fails for want of room, it removes what is due, and writes again. A restore to an expired moment meanwhile names a missing file.
A first version did so after any error, and a tester with no right to write then lost moments that `status` still offered.

**Tests.** `TestABucketsQuirksAndFaultsCostNoBackup/no_room`.
