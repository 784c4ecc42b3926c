# A join and `refresh-collations` ran a partition key's function as the superuser

**Found by** an independent tester of upgrades and access. Listing [all such statements](../decisions/whose-rights.md) then found a third.

**How it showed.** A role that could only make its own tables got PostgreSQL's superuser, in a transaction that wrote, when an operator added a shard or refreshed collations.
It could also do so alone, by validating a check that casts text to a time on a table with statistics on its function.

**Cause.** The join ran the repairs itself, and `CREATE TRIGGER` loads a partition key. So does `pg_get_partition_constraintdef`. And `verify_validated_times` queried the table inside `end_ddl`.

**Fix.** All three go through the owner's runner, as does any repair of a table that the client doesn't own itself.

**Cost.** The owner of a table with code needs `USAGE` on its schema. A partitioned table with code is refused if no owner among its partitions has the rights of all the others.

**Tests.** `TestNoCommandOrUpkeepRunsOneRolesCodeAsAnother`, and `TestTablesOfSeveralOwners` for the check.
