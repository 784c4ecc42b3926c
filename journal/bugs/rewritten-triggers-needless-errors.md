# Needless errors from the fixes to definitions and subqueries (open)

**Found by** an independent tester of those fixes, and by their authors, before release 0.4.1.

**How it shows.** Release 0.4.0 ran each of these, the first three on one shard only:

- A trigger with `ROWS FROM (now())`, or the bare alias of `SELECT 1 current_date`, gets 42601.
- A trigger's `CREATE TABLE ... DEFAULT now()` stores `zoneproof.now()`.
- A `TRUNCATE` with a dynamic trigger gets 0A000 in one transaction with `pg_export_snapshot` or `REFRESH ... CONCURRENTLY`.
- A write on several shards gets 0A000 if it uses a view whose unused column has a subquery of a reference table.

**Cause.** One shard now [stores code as several do](definitions-take-three-paths.md), and so has that rewrite's faults. The last is since [the check of a view's subquery](order-of-copies-splits-subquery.md) doesn't follow its columns.

**Not fixed.** The bugs that those fixes ended were silent, so they stay.

**Test.** None yet.
