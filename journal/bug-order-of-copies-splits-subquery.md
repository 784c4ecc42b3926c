# One subquery gave each shard another value

**How it showed.** A tester of the core ran `UPDATE t SET v = (SELECT id FROM ref ORDER BY rank LIMIT 1)` with a tie, and two values were stored. One failed insert and a vacuum had left the copies in different orders.

**Cause.** Each shard ran the subquery on its own copy. PostgreSQL may pick any row, but picks once.

**Fix.** A subquery of reference tables keeps a statement from running on each shard alone if it can show their order: by `LIMIT`, `OFFSET`, `DISTINCT ON`, a window, `ARRAY`, an aggregate such as `string_agg`, or a sum of floats. A read is then merged, and computes it once.
A write has each such `ORDER BY` made longer, by the primary keys or the groups, and is planned again. So the test that refused it also judges the rewritten text. An order that has those already passes as it is, in a view too.
One whose `WHERE` names a sharded row is left alone, since PostgreSQL too runs it for each row.

**A first fix refused too much.** It refused every such write, even with `ORDER BY id LIMIT 1`. That is a common migration, and the release before ran it.

A tester of recent fixes found `SET (a, b) = (SELECT ... LIMIT 1)` still refused. Each column has a copy of the source, and only the first was sorted. They now share it.

**Not taken.** Running the subquery first, and passing its value on, would read the two tables at different moments. Sorting by the outputs' text needs no catalog, but puts 10 before 2.

**Cost.** The role must be able to read the key. A query of another subquery may rely on that one's order, so it is not sorted, and the write is still refused.

**Open.** No router can rewrite a policy, or run it once for all shards. Refusing would stop every statement on several shards of its table, even where the subquery matches one row. Sort such a subquery by the primary key.
The router knows floats only as a table's own columns and as casts. Counting every `sum` would refuse exact ones over a subquery or a view. Give `sum` an `ORDER BY`, or cast to `numeric`.
A tester of fixes also found that `max`, `min`, `DISTINCT` and `GROUP BY` may pick another of equal values on each shard, such as 1.0 and 1.00. No fix was tried for that.

**Tests.** `TestPartsOfTheWhole/order_of_copies`. `order_in_a_policy`, `order_of_floats` and `order_of_spellings` are expected to fail.
