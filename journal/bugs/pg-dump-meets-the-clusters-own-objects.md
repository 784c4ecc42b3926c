# Stock `pg_dump` meets the cluster's own objects

**Found by** an independent tester of dumps and growth, in release 0.4.0.

**How it shows.** On several shards, `pg_dump --inserts` stops with 55000 at the first reference table.
And every dump has the cluster's own `REVOKE` of some built-in functions. `zoneproof load` stops there with 42501, after the rows. Restored into one PostgreSQL, it takes `pg_prepared_statements` from ordinary roles. With `--create`, it also has settings of `zoneproof_node`.

**Cause.** After a `FETCH` over a reference table, `rows_for_update` reads a view under the `restrict_nonsystem_relation_kind` that `pg_dump` has set. And `router/pgdump` hides the cluster's objects, but not its changes to privileges or its role's settings.

**Fix.** `rows_for_update` clears that setting. `pgdump.HideOwn` gives the built-in objects' present privileges as their first ones, so `pg_dump` finds no difference, and it leaves out the settings of the cluster's own roles. A tester found that the first form of this missed the query once a setting was stored, since the router has rewritten it by then. A dump that 0.4.0 gave still has those lines: delete them.

**Test.** `TestAStockDumpHasOnlyWhatUsersMade`.
