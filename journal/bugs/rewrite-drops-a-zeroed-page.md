# A rewrite of a table took a zeroed page for empty

**Found by** an independent tester of storage and recovery, by reading. We then staged it.

**How it showed.** A table's page was zeroed on the primary's disk, and `VACUUM FULL` ran before a scrub got there. The new file lacked that page's rows on all three seats, and the old one was dropped. `CLUSTER` and `ALTER TABLE` rewrite in the same way, and a new index lacked those rows' entries.

**Cause.** The new pages are built from nothing, so the ledger has nothing to check them against. The old file is gone before the node reads the commit.

**Fix** (`node/serve/sources.go`). The primary scrubs the tables first, and gives 40001 if one fails. It then gives way, and the retry runs on a sound seat.

- A transaction with DDL is checked just before it commits or prepares, while its old files still exist. PostgreSQL's counters say which tables it has scanned, and how many pages. A table with a new index counts whole. So DDL that reads no rows reads none here either.
- `VACUUM FULL`, `CLUSTER`, and a `REINDEX` or build that runs outside a block commit by themselves. Their tables are checked before they begin.

| Other options | Why not |
|---|---|
| Keep the old file by a link, and check it at the commit's record | PostgreSQL truncates a file before it removes it |
| Check the table when the WAL shows its lock | A small table's rewrite ends before the node reads that |
| Scrub each table that DDL names | Adding a column would read the whole table under its lock |

**Wrong guesses.** The first query called built-ins that a shard refuses in a statement across shards. Only a test with two shards showed that.
It also listed only tables that still existed. An independent tester of the fix lost rows by copying a table and dropping it in one transaction.

**Cost.** Such a statement reads its table once more, from the disk. DDL holds its locks meanwhile. `CLUSTER` with no name reads the whole database. This was not timed.

**What stays** is part of [reading a stale page](query-reads-a-stale-page.md): damage between the check and the read, a move's step, and a copy that is made outside DDL, through an index or by parallel workers.

**Test.** `TestNothingIsBuiltFromAStalePage`. It replaces an expected failure that ran a ledger with no node, where no check could come before the statement.
