# A variable named `notify` was taken for the statement

**Found by** an independent tester of clients and notifications, in release 0.4.0.

**How it showed.** On several shards, a function of PL/pgSQL that declared such a variable, other than first, got 42601. Under `check_function_bodies = off`, as in a dump, the damaged body was stored, and each call failed.

**Cause.** `callNotify` took any `; notify WORD ;` for the statement, also between `DECLARE` and `BEGIN`.

**Fix.** It passes over each block's declarations. The planner's reader of PL/pgSQL was not used, since it needs a catalog and keeps no places. A damaged body can't be mended, so create that function again.

**Test.** `TestOnlyAStatementIsTakenForNotify`, and a function in `TestALoneShardsDefinitionsOutlastItsGrowth`.
