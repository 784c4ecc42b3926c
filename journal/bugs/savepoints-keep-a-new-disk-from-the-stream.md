# An open import kept new disks from the change stream

**Found by** an independent tester of the known bugs.

**How it showed.** An import was open, and had written under 100 savepoints. Each replica in turn got a new disk, took its copy, and acknowledged writes again. When the primary's disk was lost later, so was the
only change log. The stream stopped, and lacked confirmed rows.

**Cause.** Such a transaction [keeps a starting standby shut](savepoints-shut-out-a-replica.md), and a seat fetches the log only while PostgreSQL takes connections. Nothing ended the import, so faults that were hours apart added up.

**Fix.** A seat that is shut out looks at its disk every 2 s. Unless that has a log, and a valid slot that reaches back to it, the seat ends the primary's transactions that have over 64 savepoints (`seat/savepoints.go`).
It does that through its own tunnel, so it works under a primary of 0.4.0 too. A replica that has only restarted still has both, and ends nothing.

| Other options | Why not |
|---|---|
| Fetch the log with no PostgreSQL | A log's eras are read from PostgreSQL, and a seat whose slot is lost as well could make none |
| End the import only once one log is left | The first fault would stay unmended for as long as the import ran |
| Let the primary judge | It can't tell a seat that is shut out from one with a long replay |

**Cost.** Such a transaction gets 40001 if a replica is replaced while it is open. Other transactions are spared.

**Test.** `TestSavepointsKeepNoNewDiskFromTheStream`.
