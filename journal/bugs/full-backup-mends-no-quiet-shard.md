# A full backup doesn't mend a quiet shard's backups (open)

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** A file of WAL is lost, and the operator runs `backup --full`. Later moments still fail for that file until the shard has a commit, though `status` calls them restorable.

**Cause.** A restore reads WAL from the last chunk that a commit dates before its moment. A full backup commits nothing, so the reading starts before the hole.

**Left to try.** Date every chunk, or start no earlier than a base backup that had ended by then.

**Test.** `TestAFullBackupMendsAQuietShard` is expected to fail. It writes the head itself, so it would miss a cure in the nodes.
