# An index that only shard 0 had could be made valid (partly open)

**Symptom.** After a canceled `CREATE UNIQUE INDEX CONCURRENTLY`, `REINDEX TABLE` succeeded and the catalogs showed a valid index. Only shard 0 had it, so the others took duplicates.
`REINDEX SCHEMA`, `REINDEX INDEX CONCURRENTLY` and a rewriting `ALTER TABLE` did the same. And a plain `DROP INDEX` of it got 42704.

**Cause.** [An interrupted build now leaves an invalid index on shard 0](bug-invisible-unfinished-index.md), where it used to leave none. Each shard rebuilt whatever it had.

**Fix.** After DDL that may rebuild, the router checks that each index which shard 0 has made valid is so on all. Before a `REINDEX` that no transaction holds, it checks that the others have
shard 0's invalid indexes, and then runs shard 0 last. Other shards run `DROP INDEX` with `IF EXISTS`.

**Test.** `TestWaitsEnd/an_unfinished_index` in `internal/scenario/waits`.

**Cost.** One more round for `ALTER`, `TRUNCATE` and `REINDEX`. Beside a build that is still running, one that would rebuild its index gets 55000, where PostgreSQL waits.

**Still open.** `VACUUM FULL` and `CLUSTER` make such an index valid unless it is unique. Queries are then slower on the shards that lack it, and `IF NOT EXISTS` doesn't finish it: drop it and build it again. The subtest `vacuum full` is expected to fail.
Refusing them worked, but also failed them beside every running build. A build that starts during a `REINDEX SCHEMA` or `DATABASE`, and is then interrupted, can escape the check too.
