# An index that only shard 0 had could be made valid (partly open)

**Symptom.** After a canceled `CREATE UNIQUE INDEX CONCURRENTLY`, `REINDEX TABLE` succeeded and the catalogs showed a valid index. Only shard 0 had it, so the others took duplicates.
`REINDEX SCHEMA`, `REINDEX INDEX CONCURRENTLY` and a rewriting `ALTER TABLE` did the same. And a plain `DROP INDEX` of it got 42704.

**Cause.** [An interrupted build now leaves an invalid index on shard 0](bug-invisible-unfinished-index.md), where it used to leave none. Each shard rebuilt whatever it had.

**Fix.** After DDL that may rebuild, the router checks that each index which shard 0 has made valid is so on all. Before a `REINDEX` that no transaction holds, it checks that the others have
shard 0's invalid indexes, and then runs shard 0 last. Other shards run `DROP INDEX` with `IF EXISTS`.
`VACUUM FULL` and `CLUSTER` validate an index that is not unique, and no event trigger sees them. They run on shard 0 last, and the router then makes invalid again what the others lack.
A build takes an index for finished only if it is valid on every shard, so running it again always mends one.
A plain `CREATE INDEX` with no name is checked too. Shard 0 alone could find its first choice taken by a leftover, and dropping that then dropped the others' good index.

**Test.** `TestWaitsEnd/an_unfinished_index` in `internal/scenario/waits`.

**Cost.** One more round for `ALTER`, `TRUNCATE`, `REINDEX` and `CREATE INDEX`. Beside a build that is still running, one that would rebuild its index gets 55000, where PostgreSQL waits.
`VACUUM FULL` and `CLUSTER` take up to twice as long.

**Still open.** From the rewrite of its table on shard 0 to the end of `VACUUM FULL` or `CLUSTER`, such an index shows as valid, and it stays so if the statement is interrupted then. Queries are slower on the shards that lack it,
until its `CREATE INDEX CONCURRENTLY` is run again. The subtest `vacuum full` is expected to fail.
Refusing them worked, but also failed them beside every running build. A build that starts during a `REINDEX SCHEMA` or `DATABASE`, and is then interrupted, can escape the check too.
