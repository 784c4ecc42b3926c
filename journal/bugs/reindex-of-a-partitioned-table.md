# `REINDEX` of a partitioned table got 25001

**Found by** an independent tester of the operator's tools. Release 0.3.0 has it too.

**How it showed.** `REINDEX TABLE` or `REINDEX INDEX` of a partitioned relation was refused as if in a transaction block, outside any.

**Cause.** Such a statement is DDL, which runs in a transaction on each shard. PostgreSQL rebuilds partitions only outside one.

**Fix.** The router sends a `REINDEX` for each partition. Running it as maintenance was the other way, but then shard 0 could make an index valid that another shard lacks.

**Cost.** Each named `REINDEX` takes one more query. The partitions are rebuilt in one transaction, so each stays locked until the end, and the role needs `MAINTAIN` on each.

**Test.** `TestWritesAcrossShards/reindex_of_partitions`.
