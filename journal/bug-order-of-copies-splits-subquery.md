# One subquery gave each shard another value

**How it showed.** A tester of the core ran `UPDATE t SET v = (SELECT id FROM ref ORDER BY rank LIMIT 1)` with a tie, and two values were stored. One failed insert and a vacuum had left the copies in different orders.

**Cause.** Each shard ran the subquery on its own copy. PostgreSQL may pick any row, but picks once.

**Fix.** A subquery of reference tables keeps a statement from running on each shard alone if it can show their order: by `LIMIT`, `OFFSET`, `DISTINCT ON`, a window, `ARRAY`, or an aggregate such as `string_agg`. A read is then merged, and computes it once. A write is refused.
One whose `WHERE` names a sharded row is left alone, since PostgreSQL too runs it for each row.

**Cost.** The catalog doesn't say which orders are total, so `ORDER BY id LIMIT 1` counts too. Sums of floats, and a policy's subqueries, don't count.

**Test.** `TestPartsOfTheWhole/order_of_copies`.
