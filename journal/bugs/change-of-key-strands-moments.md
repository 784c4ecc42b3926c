# A change of the backups' key leaves moments that no key restores (open)

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** Each shard takes up a new key when it next gets a primary. Between the first and the last, a restore fails with either key, though `status` calls those moments restorable.

**Cause.** A restore takes one key for all shards, and `status` compares only their times. By the code, a change of place does the same.

**Left to try.** Take several keys, and pick each span's by the digest in its head.

**Test.** `TestShardsWithDifferentKeysAreRestoredTogether` is expected to fail.
