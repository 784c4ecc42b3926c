# A resumed load skipped rows that had since been truncated

**How it showed.** A tester of the operator's tools suspected it. A load stopped, the operator truncated the table to start afresh, and ran the load again. It skipped the batches that its ledger listed, and reported success without their rows.

**Cause.** The ledger is a table of its own, so it outlives the rows that it speaks of.

**Fix** (`move/marks.go`). The ledger has a **mark** of each table, written before its first step and again after it. That holds the `xmin` and shard of some of its rows, which no row that is stored later can have. A run that is to skip a table's steps goes on only in these cases:

| Of those versions | And |
|---|---|
| One is left | The table was empty before the load. Or it has one of the dump's rows, if their text tells what is stored. Or, if not, it has more rows than before |
| None is left, as after an `UPDATE` of every row | It has as many rows, no new file unless a column's type has changed, and every row of a sample, by its values or under a trigger its primary key |

Nor may just some of its partitions have new files, if one of those is empty. Otherwise it stops before its first new step, and says how to overrule the mark. After a statement of the script that may change rows, the load marks its tables again. It spends 3 s on that, and does the rest when it stops.
A mark that is out of date allows only for a later statement that names the table, and is no plain query.
An independent tester found that the first version of this missed a partition, and another role's table under `pg_dump --statistics`.

**Failed attempts.**

- To ask for any row missed a table that got others. To ask for one of a sample, by its values, missed a table that was seeded again, as an independent tester showed. It also refused sound resumes, after the script's own `UPDATE` or a `DELETE` of just those rows.
- A table's file alone won't do: `VACUUM FULL` changes it and keeps the rows, and `DELETE` does the opposite.
- A count alone would make each `DELETE` a load from the start. If a constraint fails on loaded rows, that is the operator's only way on.
- A trigger that notes each `DELETE` was not built. A router refuses a `DELETE` on several shards that fires a statement's trigger.

**What a mark can't tell.** To delete every row and store as many, with the whole sample among them, is the same as to update them all. Rows that were deleted from a table that keeps some stay deleted, as they would after the load. That includes a partition's, if the dump names only the root and the partition was not left truncated. A table that the role can't read is not checked.

**Cost.** Each table's first batch overlaps no later one. On three crowded cores, 100 tables of 20,000 rows took 38 s in place of 30 s. In CSV or under a trigger, a table's rows are counted a few times.
If every marked row is updated between two runs, or one empty partition is rewritten under a dump that names only the root, the load may have to be told to go on.

**Tests.** The subtests of `TestScriptsKeepTheData` that end in `between_two_runs`. Two are expected to fail, both under a dump that names only the root: `a_partition_whose_rows_are_deleted` and `an_empty_partition_that_is_rewritten`.
An independent reviewer found that of an emptied table stricter than its earlier forms, whose expected failures are now checks, and saw it fail when a mark no longer looked for its sample.
