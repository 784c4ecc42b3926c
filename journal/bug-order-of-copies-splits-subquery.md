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

**Floats and spellings.** The router knew floats only as a table's own columns and as casts. And a tester of fixes found that `max`, `min`, `DISTINCT` and `GROUP BY` may pick another of equal values on each shard, such as 1.0 and 1.00.
The planner now follows each value through subqueries, views and expressions, and takes what it doesn't know for a float. A sum of another subquery is sorted by its own argument, and a `max` or `min` by its argument's text.
A read with any other such choice is merged. A query that depends on a sharded row anywhere is left alone, since merging it would gather those rows.
The cost: a read with the `max` of a plain `numeric` is now merged, and a write is refused if a view sums the results of a function that the router doesn't know.

**Policies.** No router can rewrite a policy as it runs, or run it once for all shards. So `CREATE POLICY` and `ALTER POLICY` have their ties broken before they are stored, and `pg_policies` shows that.
They sort by columns that the subquery names already, since a role may be allowed to read no others.

**Open.** These could only be refused, and that would stop far more right answers than wrong ones.

- A policy that was made before its table became a reference table, by an earlier release or in a `DO` block, or whose ties no `ORDER BY` of its own can break, as in a view or a function.
  A refusal would stop every statement on several shards of its table, even where the subquery matches one row. The router doesn't know whom a policy binds, so it would stop the owner and `dump` too.
- A spelling that `DISTINCT`, `GROUP BY`, `UNION`, a window or a view picks, in a statement that writes or locks, or under a view of sharded tables, which only its owner can have merged.
  No `ORDER BY` decides which row a hash keeps. A refusal would stop every such statement over a plain `numeric`, though the values that it stores are all equal.

**Tests.** In `TestPartsOfTheWhole`: `order_of_copies`, `order_of_floats`, `order_in_a_policy` and `order_of_spellings`. The last two each have a subtest that is expected to fail.
`TestOnlyValuesThatShowTheOrderOfCopiesAreMerged` has the reads that must not be merged.
