# A materialized view of statistics has only shard 0's (open)

**Found by** an independent tester who followed the manual, in release 0.4.0.

**How it shows.** A materialized view of a sharded table's `reltuples`, of its serial's last value or of `pg_locks` holds shard 0's figures, with no error. The same query gives the cluster's as a statement, and 0A000 as an ordinary view.

**Cause.** `CREATE` and `REFRESH MATERIALIZED VIEW` count as dynamic SQL, of which the shard judges only locks, scans and functions. `plan/statistics.go` never sees the view's query.

**Not fixed.** A cure is to read the stored query as an ordinary view's is read, and to refuse the same things.

**Test.** `TestOpenBugsOfPlainSQL`, in its part "a materialized view of statistics", is expected to fail. It tries only `reltuples`.
