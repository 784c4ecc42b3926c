# A foreign key that spans shards ran a tenant's function as the writer

**Found by** an independent tester of upgrades and access.

**How it showed.** The owner deleted a row of its own table. The function in a referring table's index ran as that owner, where PostgreSQL runs it as the tenant.

**Cause.** The router's checks and actions were the client's statements, and only triggers and defaults were thought to show that. Probes of unique indexes had the same fault, as did the repeating of a cascade into a reference table.

**Fix.** If the table has code and another owner, the router still plans its statement, but shards run a function that does the same [as that owner](../decisions/whose-rights.md).
Refusing instead would have stopped every application whose role doesn't own a table with such a check.

**Cost.** Those statements are planned each time. An action that the router would have to rewrite is refused with 0A000 in such a table. None was among eleven kinds of check, with each action.
Where any foreign key joins two owners' tables, such a reference table's checks see its owner as `current_user` on every shard but 0, and if it forces row security, its other writers take turns.

**Tests.** `TestTablesOfSeveralOwners` has each action and type of key. `TestNoCommandOrUpkeepRunsOneRolesCodeAsAnother` has the cascade into copies.
