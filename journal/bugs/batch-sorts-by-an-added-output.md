# A batch was sorted by an output that the router had added

**Found by** an independent tester of SQL, who saw the error. The developer then found the wrong rows.

**How it showed.** `ORDER BY zoneproof_key LIMIT 2 FOR UPDATE` got 42702 if that was an output's name, and gave other rows than the first if it was a column's. So did `zoneproof_version`, and an `UPDATE` by such a subquery changed the wrong row.

**Cause.** A batch's search adds outputs with those names, and `ORDER BY` prefers an output to a column.

**Fix.** An added output takes another name if the sort uses its own.

**Not covered.** The router also gives names that begin with `zoneproof_` to subqueries and their columns. Only sorts by `zoneproof_1` and `zoneproof_2` were tried, and those were right.

**Test.** `TestRewrittenStatements/names_of_added_outputs`.
