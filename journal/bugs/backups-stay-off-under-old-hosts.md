# Backups stayed off after an upgrade from 0.2.0

**Found by** an independent tester of the operator's tools, in release 0.3.0.

**How it showed.** An operator followed the changelog: turn backups on, and then install the release for the hosts. Nothing was backed up, and `status` said nothing.

**Cause.** A node learned of `backups.json` only from its host, which in 0.2.0 knows no backups. A new host adopts running nodes as they are.

**Fix.** By default a node reads the file in its machine's folder. That costs nothing.

**Test.** `TestANodeFindsTheBackupsOfAHostThatNamesNone` checks the path. The tester's script, which runs hosts of 0.2.0, was run again.
