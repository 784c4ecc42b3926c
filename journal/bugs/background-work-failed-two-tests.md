# PostgreSQL's background work failed two tests, and two others could skip themselves

**Found by** a developer's last runs of the suite before 0.4.0, and by an independent reviewer of the tests.

**`TestEndLeavesOutATornRecord`** failed 9 times in 1,414. `pg_waldump` showed a checkpoint's records between the test's own, so the log rightly ended after those.
The test asked for a checkpoint to be rid of the promotion's. But the startup process asks for that one only after it has ended recovery, so the test's could come first.
The test now waits for that process to exit. The background writer can still log a snapshot, so it also counts the records that it has written, and writes them again if there are more.
It judges the same cuts against the same exact positions.

**`TestSessionsMove/its_own_locks`** got 55P03 once, for `LOCK t NOWAIT`. It runs just after `bulk`, which leaves 6,144 new rows in that table, and so invites autovacuum.
Any PostgreSQL fails that statement beside a vacuum or an analysis. The table now has autovacuum off, which our own analysis after a failover heeds too.
**That cause is likely, and not proved:** the failure never came back in 28 runs and 900 loops. The other candidate is a [read lock that a moved session had left](rerun-met-its-own-locks.md), which was a real bug, and is fixed.

**`TestNoQueryReadsAStalePage`, `TestNoWriteSpreadsAPageOfAnIndexThatDiffers` and `TestKeyDrawnBehindALockThatAFailoverFrees`** skipped themselves when a failover came at the wrong moment,
and so could pass with nothing judged. `devtest.Stage` now stages such a case again, on a new cluster, and fails if it never can. It repeats no try that has failed.
