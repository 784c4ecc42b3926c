# A correlated subquery off the shard key was quadratic

**How it showed.** A total for each of 30,000 buyers, over 120,000 orders sharded by event, ran past a 30 s timeout. One PostgreSQL with an index took 0.07 s.

**Cause.** The orders were gathered and passed to one shard as arrays, which the subquery unnested for each buyer.

**Fix.** Where the subquery equates a gathered table's columns with the outer row's, a subquery that runs once hashes the rows into a `jsonb` object of 32,768 buckets. Each outer row unnests only its own bucket, and the conditions still apply to that.
A table that the subquery joins to such a one gets buckets too, by that one's rows, as a `LATERAL` item. Without that, TPC-C's check of customers' balances read all order lines for each customer, and took over 90 s. A query of that form, with one warehouse, then took 3.5 s, and 0.27 s when it could run on one shard. Tables whose key the query gives [are no longer gathered](../decisions/bulk.md#tpc-cs-check).

| Option | Verdict |
|---|---|
| Rewrite it as a join with `GROUP BY` | Each form needs a rule of its own, and aggregates would run for groups that no outer row asks for |
| A temporary table with an index | A replica can't make one |
| Sorted arrays and a binary search | PostgreSQL walks an array of text, or one with a null, to find an element |

**Limits.** The buckets hold text, so a session whose settings print values inexactly scans as before. So does a comparison under an explicit collation other than `"C"`, of two different kinds of time, or of anything but plain columns.
A joined table scans as before if it comes first in `FROM`, or the subquery has an outer join. An `EXISTS` with only equalities is left to PostgreSQL's own hashing.

**Test.** `TestManyRows/correlated_subqueries`.
