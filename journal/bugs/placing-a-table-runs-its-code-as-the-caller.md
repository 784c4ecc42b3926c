# `shard_table` ran a tenant's function as its caller

**Found by** an independent tester of upgrades and access.

**How it showed.** The owner sharded its own table. A tenant's table that referred to it went along, and its index's function read the owner's rows.

**Cause.** Rows were moved as the client, in the belief that no privilege meant no harm. `reference_table`, `global_index` and `check_constraints` did the same to a table that the caller owned only by membership.
Forced row security was also lifted from all the tables at once.

**Fix.** Each runs [as the table's owner](../decisions/whose-rights.md), and lifts row security for one statement.

**Cost.** A runner is made and dropped, and the moving rows pass through more temporary files. Neither was measured.

**Tests.** `TestNoCommandOrUpkeepRunsOneRolesCodeAsAnother`, and `TestTablesOfSeveralOwners` for row security.
