# One subquery gave each shard another value (open in part)

**What remains is a bug.** [A review](../decisions/limits-or-bugs.md) had closed it, since PostgreSQL's parallel plans can differ too. An independent tester of known issues then showed one `UPDATE`
that stores two values, and PostgreSQL runs no update in parallel. Such a write is now refused, unless a function or a policy has the subquery.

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

**What PostgreSQL promises.** Its manual draws the line for what was left:

- The page on `SELECT` says, under "WITH Clause", that such a query is evaluated once for each run of the statement. Under "FROM Clause" it says that a sub-`SELECT` there acts as a temporary table that lasts for the statement. So those have one result, and so has a view.
- "Scalar Subqueries" (4.2.11) names no number of evaluations, and "Expression Evaluation Rules" (4.2.14) lets the planner rearrange expressions. Under "LIMIT Clause", two runs of one query may keep different rows unless `ORDER BY` settles it.
  So a subquery in an expression may be evaluated again, with another of the rows that tie. In practice PostgreSQL evaluates an uncorrelated one once, and its developers mean to keep that, which is why the fixes above stay.

**Fix for the first kind.** Such a query runs on each shard only if its sums are proved to have no floats, and the values that it picks to have one spelling. The proof knows a table's own columns, and a short list of operators, functions and casts.
Otherwise a read is merged, and a write is refused. That is the undone fix, but confined to where PostgreSQL promises: the statements that it broke all had their subquery in an expression, or grouped by a primary key.

**The second was at first only documented.** That covered floats and spellings in an expression's subquery or a function, and the ties of a policy that was stored before its table was converted, or that no `ORDER BY` of its own can break.
Each shard's value is one that PostgreSQL could give. A refusal would stop every statement on several shards of a policy's table, for the owner and `dump` too.

**Tests.** In `TestPartsOfTheWhole`: `order_of_copies`, `order_in_a_policy`, `order_of_floats` and `order_of_spellings`. `TestAnItemOfFromScattersOnlyIfNoOrderShowsInItsValues` has the proof's cases.
`TestExactSumsAndExtremesOfCopiesScatter` has statements that the undone fix broke. `TestAPolicySortsOnlyByColumnsThatItReads` checks the stored text.

**Fix for the second, in a statement's own text.** An independent tester of the known list showed in release 0.3.0 that this difference is a wrong answer. On several shards, such a subquery's sums now take their inputs in the order of their values, and `max` and `min` in that of their text, unless the proof above spares them.
Unlike the undone fix, it changes no plan, refuses nothing, needs no privilege, and leaves policies alone. It costs a sort, and such a `max` uses no index.

**Fix for sums in views and policies.** `CREATE VIEW`, `CREATE POLICY` and `ALTER POLICY` give such a sum that order before it is stored, which `pg_views` and `pg_policies` show. It costs a sort, and the position of an error in that DDL is one in the longer text.
`TestOnlyDoubtfulSumsOfCopiesAreStoredWithAnOrder` checks the text.

**Not taken.** A stored `max` with an order would lose its index in every statement, which is how the undone fix failed. Putting a view's query in its place works only for its owner, and changes what `schema.view.column` and its row type mean.

**Fix for writes.** A write keeps to one shard, or is refused, if it may store such a subquery's value and no order can be given to it: in a view, or under `DISTINCT`, `GROUP BY` or a window (`plan/copy_stored.go`).
That is the proof of the first kind again. A subquery that is only compared, or is under `IN` or `EXISTS`, is spared, since equal values test alike. Reads are planned as before, which is where the undone fix failed.
`TestAWriteScattersOnlyIfItStoresOneValueOfASubquery` has the cases. An independent tester of the fixes found needless refusals of a `DELETE` and of `BETWEEN`, which are mended.
A write is still refused if such a subquery is only in a column of a view that it doesn't use, since the planner doesn't follow which columns are.

**Still open.** In a read or a comparison: spellings in a view, and those that `DISTINCT`, `GROUP BY` or a window picks. Likewise sums in a view that is older than its table's conversion or than their fix, and a view's own sum where a subquery
reads that view. And both in a function or a policy, even in a write. To refuse those would stop every insert of several rows whose trigger takes the `max` of a price. The last step of `TestWhatShardsDecideAlone/a_subquery's_value` is expected to fail.
