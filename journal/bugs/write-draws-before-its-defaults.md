# A write that reads from other shards drew before its defaults did

**What remains is a [stated limit](../../docs/sql.md#what-differs-from-one-postgresql).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** the developers, who took it for a limit.

**How it showed.** Such a write calls `nextval`, and a default or a trigger draws from the same sequence. PostgreSQL gives the first row 1 and 2, and the second 3 and 4. Here they got 1 and 3, and 2 and 4. Each column's values still rose, and none was given twice.

**Cause.** The router makes all the statement's own calls before the write.

**Fix.** An insert has each serial or identity of such a sequence written out, so that one query draws all values in PostgreSQL's order.
At first it counted the columns of a `SELECT *` without the insert's `WITH`, and so failed with 42P01. An independent tester of the fix found that.

**Cost.** One query of the catalogs for each sequence that the insert names and each serial of its table, until the next DDL.

**Still open.** The same for a trigger, a shard key, an `UPDATE`, a default that is more than the call, a sequence that no literal names, a column that the role may not name, and beside `currval`.
A trigger's draws come in turn only if each row is a statement of its own, and its `AFTER` triggers would then miss the later rows.

**A failed attempt.** An insert whose table's code draws from the same sequence kept its calls in the last step, if one shard could run that. No such step had a route, since the planner ties a statement's own `nextval` to shard 0.
To lift that would change the route of every statement that calls it, and was not tried. It would not help rows of several shards.

**Test.** `TestDrawsOnSeveralBackends/a_write_and_its_default`. Its last step checks the stated limit.
