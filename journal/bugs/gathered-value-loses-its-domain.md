# A value from another shard lost its domain or its row type (partly open)

**Found by** an independent tester of clients, also in release 0.3.0.

**How it showed.** With `show(cents)` and `show(int)`, a join across shards called the second, and an `UPDATE` stored its result. So did a query's grouping, sorting or window, and a batch under `LIMIT`.
Operators and polymorphic functions also saw the base type, and an array of an array's domain got two dimensions.

**Cause.** Values pass between steps as their base type, so that no check runs on them again. Later steps resolved their names against that.

**Fix.** Each value is cast back to its domain where a step uses it, except that a null is made with no cast. PostgreSQL has no way to skip the check, which a stored value may fail if it is `NOT VALID`, or calls a user's function or one that is not immutable.
Such a domain is restored only if the catalog shows that it matters: it is an array, or an operator or an overloaded function takes it.

**Still open.** Otherwise a polymorphic function, and the element type in a binary array, still show such a domain's base type. So does everything, if the role has no `USAGE` on the domain's schema.

**Cost.** Checks run again on values that pass between shards. Where such a domain matters and a stored value fails its check, the query now gets 23514.

**Whole rows.** The same tester found that a gathered table's row was an anonymous record, since the table becomes a subquery. A user's cast from its type was skipped, and a strict function was called on an outer join's null. `to_json` showed the columns' aliases.
If the query calls a user's function or operator, renames the columns, or the type has a user's cast, each use of the row is now cast to that type. That checks its columns' domains again.
A row stays a record if a subquery repeats its alias, if a column has that name, or if it is that of a view whose own query is merged.

**Tests.** `gathered_domains` and `gathered_rows`, in `TestWrittenStatements`. The subtest of each is expected to fail.
