# A resumed load skipped rows that had since been truncated (partly open)

**How it showed.** A tester of the operator's tools suspected it. A load stopped, the operator truncated the table to start afresh, and ran the load again. It skipped the batches that its ledger listed, and reported success without their rows.

**Cause.** The ledger is a table of its own, so it outlives the rows that it speaks of.

**Fix.** Before it skips a table's rows, a load asks whether the table has any. If not, it stops before its first new step. A skipped step that may remove rows clears that finding, since a script may fill a table and empty it itself.

A table that was emptied and then got other rows passed that. So the load now looks for one of the very rows that it skips: up to 32 of a batch, by their integers, numerics, UUIDs and short texts.
If it finds none, it tries the second batch, the fourth, the eighth and so on.

Under a trigger, or in CSV, the text doesn't tell what is stored. The load then reads up to 32 of the table's rows back, and keeps their digests in its ledger (`move/witnesses.go`). Under a trigger it takes only the primary key, if there is one.
Any row will do only if the load was killed between a table's first step and that reading.

The ledger could have kept each table's file instead. But `VACUUM FULL` and `ALTER COLUMN ... TYPE` change the file and keep the rows, and `DELETE` does the opposite.

**Cost.** A resumed load may read each table, several times if it was emptied. An `UPDATE` of all its rows between two runs counts as emptying it. It doesn't check a table that its role can't read.

**Still open.** An independent tester showed that the rows which are read back can mislead both ways:

- They include rows from before the load. If the table is emptied and seeded again, or under a trigger gets a row with one of those keys, the load still skips its rows in silence.
- A sound resume is refused if the script's own `UPDATE` or `TRUNCATE` has changed them, or the operator has deleted just those. An error in reading them, as from a view, fails even a first load. These are new.

The reading stays, since those errors lose nothing, and it catches the plain case of a silent loss. Left to try: read only rows that the step itself stored, and forget them at a statement that may remove rows.

**Why it doesn't count rows.** Rows that were deleted from a table that still has some stay deleted, as they would after the load. An operator needs that: if a constraint fails on loaded rows,
the dump can't be changed before that line, so `DELETE` is the only way on. A count would make that a load from the start. `TestScriptsKeepTheData/a_row_that_is_deleted_between_two_runs` takes that way.

**Test.** `TestScriptsKeepTheData/a_table_that_is_emptied_between_two_runs`, of which two subtests are expected to fail.
