# An import that disables triggers writes to a source that was cut over (open)

**Found by** an independent tester of the operator's tools, in release 0.3.0.

**How it shows.** After a cut-over, a table's owner runs `DISABLE TRIGGER USER` on the source and inserts. That commits, and never reaches the cluster.

**Cause.** Only an ordinary trigger shuts each table.

**Left to try.** Shut the source by something that this statement leaves in force, such as a constraint.

**Test.** `TestBothSidesAnswerAlikeAfterACutOver/import-passes-the-shutters` is expected to fail.
