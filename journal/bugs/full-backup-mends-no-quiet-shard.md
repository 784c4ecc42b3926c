# A full backup doesn't mend a quiet shard's backups

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** A file of WAL is lost, and the operator runs `backup --full`. Later moments still fail for that file until the shard has a commit, though `status` calls them restorable.

**Cause.** A restore reads WAL from the last chunk that a commit dates before its moment. A full backup commits nothing, so the reading starts before the hole.

**Fix.** The reading starts no earlier than the last base backup that had ended by its first time. That mends the backups of 0.3.0 too.
`backup --full` also counted a full backup that was already under way, which could need the lost file. It now counts only one that such a command began. That part has no test.

**Tests.** `TestAFullBackupMendsAQuietShard`.
