# A value from another shard lost its domain or its row type

**Found by** an independent tester of clients, also in release 0.3.0.

**How it showed.** With `show(cents)` and `show(int)`, a join across shards called the second, and an `UPDATE` stored its result. So did a query's grouping, sorting or window, and a batch under `LIMIT`.
Operators and polymorphic functions also saw the base type, and an array of an array's domain got two dimensions.
A gathered table's row was an anonymous record, and so was that of a view whose query is merged. A user's cast from its type was skipped, a strict function was called on an outer join's null, and `to_json` showed the columns' aliases.

**Cause.** Values pass between steps as their base type, so that no check runs on them again, and a table becomes a subquery. Later steps resolved their names against those.

**Fix.** Each value is cast back to its domain where a step uses it, except that a null is made with no cast. PostgreSQL has no way to skip the check, which a stored value may fail if it is `NOT VALID`, or calls a user's function or one that is not immutable.
Such a domain, and any row type, is restored only if the statement may tell. That is one test of the whole statement, which follows no value: it builds an array, or has the name of a user's function or operator that takes that type or any type.
A row's type is also restored if a user has made a cast from it, or if its columns are renamed.

If the statement may tell and the type can't be restored, it is refused. That is so if the role has no `USAGE` on the domain's schema, if the rows are grouped by a whole row, or if a row's name may mean another table or a column.
The places where a record does as well are listed, and every other use that was not rewritten counts.

**Failed attempts.**

- At first the catalog alone decided, whatever the statement did. Plain joins, groups and windows then got 23514 on stored values that broke such a check, and so did the batch that would repair them.
- Then the router followed each value to the function that took it, by names. That missed polymorphic functions, arrays' element types, views and repeated aliases. Of 3,706 statements on drawn schemas seven were wrong, all for this.
- A C function could relabel a value unchecked, but whoever may call it could pass any type off as another.

**Cost.** Checks run again on values that pass between shards. Where such a domain is restored, any of its values that passes and fails the check gives 23514, even one that no function sees.
Five statements of the tests got that error in place of a right answer. It was accepted, since the bug stored wrong values in silence.

**Tests.** `gathered_domains`, `gathered_rows` and `gathered_unchecked`, in `TestWrittenStatements`.
