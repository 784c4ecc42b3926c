# A default's function ran outside its transaction

**Found by** independent testers of SQL across shards, and a review of the design of release 0.4.0.

**How it showed.** An `INSERT` was acknowledged, and what its default's function had written or notified was gone. The function also saw
another `now()`, and rows from after the block's snapshot. Beside a move, its writes were committed twice.

**Cause.** A default that calls `uuidv7()` or `nextval` is computed beforehand on one shard, so that its values rise. That ran in a transaction of
its own, which was rolled back, whenever the client's had no part yet. When it did run inside, it was a bare request: nothing checked the isolation
level or shared the time, and the statement could still start over. `RunsApart` knew better, but only other callers asked it.

**Fix.** `RunsApart` alone lets users' expressions leave the transaction. It now has a list of what they may do: compute, draw and read a running
clock. Anything else runs as a nested statement, which is planned, checked and noted like a client's. A `COPY` is then read to its end first.

A function that only draws still runs apart. To keep all users' functions inside would have refused `'no. ' || nextval(...)` in a
`SERIALIZABLE` transaction off shard 0.

**Found on the way.** With `VALUES (1, 'a'), (2, DEFAULT)` the default was computed for every row, and twice for some. That only wasted draws, but
would have repeated writes. Such a default is now computed for just the cells that take it. A `COPY` that leaves out its key didn't ask `RunsApart` either.

**Cost.** Such a statement may take shard 0 into its commit, and gets 40001 if a move or DDL overtakes it after its defaults have run. A `SERIALIZABLE`
one off shard 0 is refused if its default also needs a sequence there.

**Tests.** `TestDefaultsBelongToTheirTransaction` and `TestAStatementKeepsToOneView`.
