# A load gave foreign keys another order

**What remains is a [stated limit](../../docs/moving.md#as-with-pg_dump).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** an independent tester of the operator's tools. Release 0.3.0 has it.

**How it showed.** After `load --follow`, or a `dump` and a `load`, a `DELETE` that had worked got 23503, or removed a row that the source kept.

**Cause.** As [for an added shard](added-shard-orders-foreign-keys-by-name.md): `pg_dump` writes foreign keys by name, and PostgreSQL fires them in the order of their making. That fix did not look for the mistake here.

**Fix.** Both commands ask the source for that order, and write the keys in it.

**What is left.** A script from `pg_dump` itself has lost the order, as for any restore. A partition that had another order than its parent gets its parent's.

**Cost.** One query of the catalogs.

**Tests.** `TestAMoveKeepsTheOrderOfForeignKeysAndChangesNoConstant` and `TestADumpKeepsWhatItsTextLeavesOut`.
The latter's subtest `the_order_of_a_partition's_foreign_keys` checks the stated limit: after the load, a row that breaks both keys is refused by the other one.
