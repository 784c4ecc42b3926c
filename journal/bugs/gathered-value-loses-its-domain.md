# A value from another shard lost its domain or its row type (partly open)

**Found by** an independent tester of clients, also in release 0.3.0.

**How it showed.** With `show(cents)` and `show(int)`, a join across shards called the second, and an `UPDATE` stored its result. So did a query's grouping, sorting or window, and a batch under `LIMIT`.
Operators and polymorphic functions also saw the base type, and an array of an array's domain got two dimensions.

**Cause.** Values pass between steps as their base type, so that no check runs on them again. Later steps resolved their names against that.

**Fix.** Each value is cast back to its domain where a step uses it, except that a null is made with no cast. PostgreSQL has no way to skip the check, which a stored value may fail if it is `NOT VALID`, or calls a user's function or one that is not immutable.
Such a domain is restored only if the statement hands a value to what can tell: an operator or an overloaded function that is declared for the domain or, for an array's domain, `ARRAY` or `array_fill`.
That is judged once for the whole statement, by names. The value counts if some table's column of that name has the domain, if none has the name, or if the name is an alias.

**Failed attempt.** At first the catalog alone decided, whatever the statement did. An independent tester of queries found that plain joins, groups and windows then got 23514 on stored values that broke such a check, and so did the batch that would repair them.
A C function could relabel a value unchecked, but whoever may call it could pass any type off as another.

**Still open.** Otherwise a polymorphic function, and the element type in a binary array, still show such a domain's base type. So does everything, if the role has no `USAGE` on the domain's schema.

**Cost.** Checks run again on values that pass between shards. Where such a domain is restored, any of its values that passes between shards and fails the check gives 23514, even one that the function never sees. Mostly that replaces a wrong answer, but not if the call ran on the value's own shard, or took an alias of another type.
A further tester showed that for `a.k AS k, ARRAY[a.k]`, for an `ARRAY` of a subquery's integers, and for a function of the whole row, all of which 0.3.0 answers. That regression was kept, since the old bug stored wrong values in silence.

**Whole rows.** The same tester found that a gathered table's row was an anonymous record, since the table becomes a subquery. A user's cast from its type was skipped, and a strict function was called on an outer join's null. `to_json` showed the columns' aliases.
If the query calls a user's function or operator, renames the columns, or the type has a user's cast, each use of the row is now cast to that type. That checks its columns' domains again.
So if one of those checks may fail, the statement must hand the row to a function or operator that is declared for its type, cast it while the type has a user's cast, or make JSON of it under other names. A polymorphic function otherwise sees a record.
The same tester of queries found that `array_agg(DISTINCT t ORDER BY t)` was refused, since only the argument was cast. Now the sort key is too.
A row stays a record if a subquery repeats its alias, if a column has that name, or if it is that of a view whose own query is merged.

**Tests.** `gathered_domains`, `gathered_rows` and `gathered_unchecked`, in `TestWrittenStatements`. The subtest of each is expected to fail.
