# `load --check` passes a schema that can't be cut over

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** An unsharded table refers to a sharded one's key. All is copied, and only the cut-over gets 0A000.

**Cause.** The check tries the schema on empty tables, which such a foreign key allows.

**Fix.** A check names each table that would have to stay empty, and fails if the source or the dump has rows for it. With `--follow` it also finds a shard key that is `NULL` in some row,
and a table that can't be compared, such as a sharded one with an `oid` column. Every followed load begins with that check.

**Cost.** A key that may be `NULL` and has no index costs a scan of its table on the source.

**Test.** `TestACheckNamesWhatCouldNotBeCutOver`.
