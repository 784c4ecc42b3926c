# A new overload broke a prepared statement

**Found by** a tester of recent fixes. It is a needless error, and no wrong answer.

**How it showed.** `SELECT f($1)` was prepared while `f` took one enum. After `CREATE FUNCTION f` for another, each run got 42725. PostgreSQL keeps the first type.

**Cause.** After DDL the router first lets a shard infer a user's type again, and names it only if that gives another. Here the inference fails, and inside a block that has already aborted the transaction.

**Failed attempt.** Always naming the type cures this, but then [such a statement needs shard 0 after any DDL](types-of-one-shard-go-unpaired.md), which is worse.

**Fix.** If the inference fails, the router names the types. Inside a block it first tries that under a savepoint, unless it knows the answer.

**Test.** `TestUsersTypesKeepTheirOIDs/beside_a_new_overload`.
