# DDL could deadlock with the end of a concurrent unique build

**Symptom.** `CREATE TABLE` beside `CREATE UNIQUE INDEX CONCURRENTLY` on another table got 40P01 in 7 of 58 tries. Nothing is applied, and a retry works.

**Cause.** Building or dropping an index that can refuse a row ends with empty DDL, which raises the catalog's version. A transaction's first DDL locks shard 0 before the others.
But `indexing.announce` marks its transaction as having run DDL before it runs any, so it asks all shards at once. It then holds the others while it waits for shard 0, whose holder needs them.

**Fix.** The developers found the cause too late for release 0.3.0. The mark now comes after the statement, where other DDL has it. That costs one more round trip.

**Test.** `TestWaitsEnd/the_end_of_a_unique_build` in `internal/scenario/waits`.
