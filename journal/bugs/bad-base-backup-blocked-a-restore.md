# One bad file of the newest base backup blocked a restore

**Found by** an independent tester of backups, by reading release 0.3.0.

**How it shows.** `restore-shard` fails for a missing or damaged part, though an older base backup and all the WAL since are sound. With its disks lost, the shard can take no new one.

**Cause.** A plan took the last base backup before its cut, and no other.

**Fix.** A plan passes over one that lacks a file. `init`, `backup open` and `restore-shard` also turn to an older one if they meet a damaged file. `verify` still fails, so that the operator hears of it.

**Test.** `TestAnOlderBaseBackupStandsInForABadOne`.
