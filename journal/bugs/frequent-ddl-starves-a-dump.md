# Frequent DDL or failovers keep every dump from finishing (open)

**Found by** the [checks of the promises](../decisions/promise-checks.md#why-a-run-can-finish-no-dump).

**How it shows.** Any DDL fails a dump, even the making of an unrelated table, which `pg_dump` would not notice. So does a failover. No dump finishes while those come more often than one takes. Each ends with an error, and none is wrong.

**Cause.** The schema is read apart from the rows, so the dump requires one version of the catalog throughout. A new primary has neither its snapshot nor its locks.

**Not fixed.** No fix was tried. The dump would have to prove that the DDL changed nothing in how its rows are spelled, as a renamed label or schema does. Backups are not affected.

**Test.** `TestHardCases/DDL_that_comes_meanwhile` is expected to fail.
