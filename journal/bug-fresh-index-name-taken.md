# A concurrent build can still call a new name taken (open)

**Symptom.** In the last [audit](promise-checks.md), one `CREATE INDEX CONCURRENTLY` with a name that had never been used got 42P07, in 320,000 requests. Another session's
`VACUUM FULL` of the table ran inside the build, and a primary was lost meanwhile. No check of the data failed. Whether an index was left behind is not known.

**Cause.** Not known. Three causes of this symptom were staged and mended: a lost answer, [a rewrite that validates the unfinished index](bug-rewrite-inside-a-build.md), and
a build that is cut short three times. Each was first taken for the last one. Reading `router/execute/concurrent.go` again showed no fourth.

**Not done.** Answering 40001 whenever the statement has claimed its name would hide the symptom. But without the cause, nothing shows that the build was not applied.

**Test.** None stages it, so none is marked as expected to fail. `zoneproof dev audit --seed 4` showed it on a busy machine.
