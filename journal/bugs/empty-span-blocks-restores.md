# A full storage leaves empty spans that block restores

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** The backups' folder stays full until a shard has a gap. Then `verify` with no `--at`, `expire` and `restore-shard` say "head: it is missing", even once there is room. Deleting the empty folders by hand ends it.

**Cause.** A write makes its folders first, and leaves them if it fails. Readers take a span with no head for a damaged one.

**Fix.** Readers and nodes pass over a span that has no file, unless the [witness](restore-misses-deleted-head.md) names it. A failed write removes the folders that it leaves empty.

**Tests.** `TestTheNewestMomentTellsALostHeadFromOneNeverWritten/never_written`.
