# Repeated DDL changed moved rows twice

**Found by** an independent tester of the fixes to restores, before any release had it.

**Symptom.** `ALTER COLUMN TYPE` multiplies prices by 100, and a key then moves. The target loses both, and takes the row back at once. When the operator repeats the DDL, that price is multiplied again.

**Cause.** A [consignment](../decisions/consignments.md) was matched to its table by the columns' names alone.

**Fix.** It now has the catalog's version, and its rows wait for that. At a later version they are stored only if the table's rows in `pg_class` and `pg_attribute` are older than the doubt.

**Not chosen.** To commit each repeated step by itself, so that DDL could come between them. Routers would see a map that is half adopted, which the proof doesn't cover.

**Cost.** If a table was altered between two lost steps, or the operator runs ahead, the shard waits. `status` gives the statement that accepts the rows as they were.

**Test.** `TestRepeatedDDLChangesNoMovedRowWrongly`.
