# A materialized view of statistics has only shard 0's

**Found by** an independent tester who followed the manual, in release 0.4.0.

**How it showed.** A materialized view of a sharded table's `reltuples`, of its serial's last value or of `pg_locks` holds shard 0's figures, with no error. The same query gives the cluster's as a statement, and 0A000 as an ordinary view.

**Cause.** `CREATE` and `REFRESH MATERIALIZED VIEW` count as dynamic SQL, but PostgreSQL shows the watch no tree of a stored query. So the shard judged only its locks, scans and functions.

**Fix.** After a `REFRESH`, the event trigger sends the node the view's stored tree, and those of the views that it reads. They are judged as any dynamic SQL is, so the same things get 0A000 and no rule exists twice.
That reaches views that 0.4.0 has stored: they keep their rows, and their next `REFRESH` is refused.
A lone shard may fill such a view, so its first join names it. An independent tester of the fixes found that missing.

**Not taken.** Judging every plan would include that of the client's own statement, whose figures the router has already made the cluster's.

**Cost.** A `REFRESH` is judged once for each version of the catalog. Use `CREATE TABLE AS` or `INSERT` to keep such figures.

**Test.** `TestTablesFromQueries`, in its part "views of statistics".
