# A value from another shard lost its domain (partly open)

**Found by** an independent tester of clients, also in release 0.3.0.

**How it showed.** With `show(cents)` and `show(int)`, a join across shards called the second, and an `UPDATE` stored its result. So did a query's grouping, sorting or window, and a batch under `LIMIT`.
Operators and polymorphic functions also saw the base type, and an array of an array's domain got two dimensions.

**Cause.** Values pass between steps as their base type, so that no check runs on them again. Later steps resolved their names against that.

**Fix.** Each value is cast back to its domain where a step uses it, except that a null is made with no cast. PostgreSQL has no way to skip the check, which a stored value may fail if it is `NOT VALID`, or calls a user's function or one that is not immutable.
Such a domain is restored only if the catalog shows that it matters: it is an array, or an operator or an overloaded function takes it.

**Still open.** Otherwise a polymorphic function, and the element type in a binary array, still show such a domain's base type. So does everything, if the role has no `USAGE` on the domain's schema.

**Cost.** Checks run again on values that pass between shards. Where such a domain matters and a stored value fails its check, the query now gets 23514.

**Test.** `TestWrittenStatements/gathered_domains`, whose subtest is expected to fail.
