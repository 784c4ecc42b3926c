# Frequent DDL or failovers keep every dump from finishing (partly open)

**Found by** the [checks of the promises](../decisions/promise-checks.md#why-a-run-can-finish-no-dump).

**How it showed.** Any DDL failed a dump, even the making of an unrelated table, which `pg_dump` would not notice. So does a failover. No dump finishes while those come more often than one takes. Each ends with an error, and none is wrong.

**Cause.** The schema is read apart from the rows, so the dump required one version of the catalog throughout. A new primary has neither its snapshot nor its locks.

**Fix** (`move/same_schema.go`). One version must last only until the rows hold still, and the dump begins again by itself if it doesn't. Afterwards it requires that each row which the catalogs had is still there, with its `xmin`.
So new tables are harmless, and a label that is renamed and renamed back still fails the dump.

**Cost.** A list of the catalogs' rows, and two more connections.

**Still open.** A failover fails a dump, and so does DDL on an object that it has. So does a new function, type, schema or role, for which a router ends any transaction that it can't plan anew. An independent tester showed that new tables do too, if they come faster than the schema is read. Backups are not affected.

**Test.** `TestHardCases/DDL_that_comes_meanwhile`, whose subtest of a new function is expected to fail.
An independent reviewer found it stricter than the expected failure that it replaced: it failed when the dump no longer compared the catalogs' rows.
