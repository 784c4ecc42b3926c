# A slot that had lost a mapping left a column out of its lines (open)

**Found by** a developer, who tried what [an earlier fix](lost-restart-file-leaves-a-gap.md) had left out.

**How it showed.** A transaction added a column and inserted a row. `VACUUM FULL` then rewrote the catalogs before the slot had got there, and one file in `pg_logical/mappings` was removed.
The row's line lacked the new column, with no error. Other lines had a column's old name, or an enum's old label. Some losses gave an error at every try instead.

**Cause.** Those files tell which version of a catalog's row each command of the transaction saw. Without one, PostgreSQL takes the row as it was before the transaction.

**A wrong guess.** The rewrite was thought to have to overlap the DDL, whose locks mostly prevent that, so a first attempt found no loss. It need only come before the decoding.

**Fix.** The WAL has each such file's name and bytes. When a transaction defines a table, the decoder reads the WAL from there to its end, and looks for the files before it uses another row (`decode/mappings.go`).
If one is missing, short or has other bytes, the seat drops its slot, and a peer decodes.

The first fix compared only sizes, so noise gave the same wrong line.

**Still open,** with no test. The decoder doesn't notice a file that is damaged within a second of that look, or a rewrite of `pg_enum` that overlaps the transaction before it has defined any table.

**Cost.** While it decodes DDL, a seat opens one more session a second, and reads its backlog of WAL once more.

**Test.** `TestASlotThatHasLostAMappingDecodesNoRowByTheOldColumns`.
