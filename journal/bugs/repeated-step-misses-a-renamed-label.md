# A repeated step misses a renamed label

**Found by** an independent tester of the fixes to moves. It is open.

**Symptom.** A shard loses some DDL, a step that brought it rows, and then DDL that gives one label of an enum the name of another. The operator repeats all the DDL with no pause. The moved rows get the value that now has their old label, and nothing reports it.

**Cause.** A step's rows are kept as text. `requireAsAt` looks for later DDL in a table's `pg_class` and `pg_attribute` rows, but not in its columns' types.

**Meanwhile.** The manual asks for [a pause after each transaction](../../docs/operations.md#a-shard-lacks-ddl), in which the shard repeats the step. Nothing enforces that.

**Test.** None yet. A try repeated both transactions of DDL in one commit, to leave no pause. Reads then failed with "the shard is overloaded" for as long as the test waited, for a reason that is not known.
