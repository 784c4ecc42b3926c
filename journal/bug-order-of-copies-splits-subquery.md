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

**Floats and spellings: a fix that was undone.** The router knows floats only as a table's own columns and as casts. And a tester of fixes found that `max`, `min`, `DISTINCT` and `GROUP BY` may pick another of equal values on each shard, such as 1.0 and 1.00.
An attempt followed each value through subqueries, views and expressions, and took what it didn't know for a float. It merged such reads, and in writes it sorted a `max` by its argument's text.
That gave one value, but a tester of recent fixes found ordinary statements that had run and now failed:

- The merger refuses some reads that each shard can run alone. With `v > (SELECT max(price) FROM r)`, an unqualified outer column in another subquery got 0A000, and so did a window by key past 48 MiB. The second shows only while it runs, too late to scatter instead.
- Sums of an array's integers, of parameters and of a recursive query's columns passed for floats. A view with one was refused to all but its owner, and a write needed the right to read the key.
- A sorted `max` uses no index. In a policy over 20,000 rows, each statement took 33 ms and not 0.2.

Following only sure floats would still have sent their reads to the merger. So all of it was undone.

**Policies.** No router can rewrite a policy as it runs, or run it once for all shards. So `CREATE POLICY` and `ALTER POLICY` have their ties broken before they are stored, and `pg_policies` shows that.
They sort by the columns of the subquery's own outputs and `HAVING`, since a role may be allowed to read no others. The cost: a `LIMIT 1` that matches many rows now reads them all, unless an index has that order.
The first version took any name or star in the subquery, even a nested query's or an output's. That tester's role, which could not read the key, got 42501 on every statement.
It also sorted by a bare column unless the catalog warned of its type, which failed for `json` over an earlier release's nodes. Now it sorts by the text unless the catalog vouches for the type.
The next tester found that an output of the whole row, by its bare alias, left the ties until a dump spelt it with a star. It now counts as one.

**Open.** These could only be refused, and that would stop far more right answers than wrong ones.

- A policy that was made before its table became a reference table, by an earlier release or in a `DO` block, or whose ties no `ORDER BY` of its own can break, as in a view, a function or an output that is itself a subquery.
  A refusal would stop every statement on several shards of its table, even where the subquery matches one row. The router doesn't know whom a policy binds, so it would stop the owner and `dump` too.
- A sum of floats that come from a subquery, a view or a function, and the spelling that `max`, `DISTINCT` and their like pick. A fix needs a merger that takes every read that can scatter.

**Tests.** In `TestPartsOfTheWhole`: `order_of_copies` and `order_in_a_policy`. A subtest of the latter is expected to fail, and so are `order_of_floats` and `order_of_spellings`.
`TestExactSumsAndExtremesOfCopiesScatter` has statements that the undone fix broke. `TestAPolicySortsOnlyByColumnsThatItReads` checks the stored text.
