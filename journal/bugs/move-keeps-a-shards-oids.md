# Moved audit rows lose their table

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** An `oid` column holds `TG_RELID`. After a move to an added shard, that names no table, or another.

**Cause.** The number is the source shard's own, and is stored as it is.

**Fix.** A line now begins with a legend, which names the objects in its row's `oid` columns, and the target stores its own numbers. That holds for `shard_table` too, and for arrays and domains.
A number that names nothing stays as it is. If it would name a relation on the target, its top bit is set, so that it still names none.
The first version stopped the move instead. A tester showed that any audit of dropped partitions would meet that.

An `oid` in a composite type or a range kept its number. Such a column is now an obstacle to every move, and to `shard_table` of a table that has rows.

**Limits.** A plain number that happens to be an object's OID is taken for that object. Routers show no such column as a number.
A number that names nothing may come to name an object that its new shard makes later.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`. `TestRowsThatAMoveChangesOrStopsAt` requires those refusals, and shows a plain number as a limit. Nothing tests a number that names an object only later.
