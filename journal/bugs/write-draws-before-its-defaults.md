# A write that reads from other shards draws before its defaults do (open)

**Found by** the developers, who took it for a limit.

**How it shows.** Such a write calls `nextval`, and a default or a trigger draws from the same sequence. PostgreSQL gives the first row 1 and 2, and the second 3 and 4. Here they get 1 and 3, and 2 and 4. Each column's values still rise, and none is given twice.

**Cause.** The router makes all the statement's own calls before the write.

**Not fixed.** No fix was tried. A default could be drawn with them. A trigger's draws come in turn only if each row is a statement of its own, and its `AFTER` triggers would then miss the later rows.

**Test.** `TestDrawsOnSeveralBackends/a_write_and_its_default` is expected to fail.
