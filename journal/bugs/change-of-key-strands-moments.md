# A change of the backups' key leaves moments that no key restores

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** Each shard takes up a new key when it next gets a primary. Between the first and the last, a restore fails with either key, though `status` calls those moments restorable.

**Cause.** A restore takes one key for all shards, and `status` compares only their times. By the code, a change of place does the same.

**Fix.** `--restore-key` can be repeated, and its file can hold several keys. Each span's is picked by the digest in its head, and a restoring node gets only that one.
A span with no encryption is still refused beside a key, since anyone could have written it, unless the line `none` is among the keys. After a change of place, the manual has the operator copy the old spans over.

**Tests.** `TestShardsWithDifferentKeysAreRestoredTogether` and `TestAShardWithNoKeyIsRestoredBesideOthersOnlyOnRequest`.
