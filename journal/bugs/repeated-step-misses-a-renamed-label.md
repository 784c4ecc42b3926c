# A repeated step misses a renamed label

**Found by** an independent tester of the fixes to moves.

**Symptom.** A shard loses some DDL, a step that brought it rows, and then DDL that gives one label of an enum the name of another. The operator repeats all the DDL with no pause. The moved rows get the value that now has their old label, and nothing reports it.

**Cause.** A step's rows are kept as text. `requireAsAt` looks for later DDL in a table's `pg_class` and `pg_attribute` rows, but not in its columns' types.

**Fix.** It now looks at every enum and composite type that the table holds. If a column names objects, as a `regclass` does, any later DDL counts. The shard then waits, and `status` gives the statement that accepts the rows, as for an altered table.

**Cost.** A label that was only added counts too.

**Failed attempt.** A first test repeated both transactions of DDL in one commit, and reads then failed for a reason that was not found. Keeping the source down meanwhile leaves no pause either.

**Test.** `TestARepeatedStepNoticesRenamedLabels`.
