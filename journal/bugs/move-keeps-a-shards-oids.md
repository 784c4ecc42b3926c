# Moved audit rows lose their table

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** An `oid` column holds `TG_RELID`. After a move to an added shard, that names no table, or another.

**Cause.** The number is the source shard's own, and is stored as it is.

**Fix.** A line now begins with a legend, which names the objects in its row's `oid` columns, and the target stores its own numbers. That holds for `shard_table` too, and for arrays and domains.
A number that names nothing stays as it is. If it would name a relation on the target, its top bit is set, so that it still names none.
The first version stopped the move instead. A tester showed that any audit of dropped partitions would meet that.

An `oid` in a composite type or a range kept its number. Such a column is now an obstacle to every move, and to `shard_table` of a table that has rows.

**A second bug,** shown by a review of the known ones: a plain number that happened to be an object's OID was taken for that object, so a move or `shard_table` changed it in silence.
Nothing in a row tells the two meanings apart. So the target now refuses to change a number, and names the column, unless the column's comment has `zoneproof: objects`. With `zoneproof: numbers`, it gets no legend.
A row whose numbers mean the same on both shards moves as before.

A change of type was weighed as the remedy. A view on the column prevents that, no one `reg*` type fits a column of several kinds, and a `regclass` of a dropped table can stop a move until it is erased. A comment has none of those faults, and dumps keep it.

**Cost.** An audit table that holds `TG_RELID` in an `oid` column needs that comment once, before its next move.

**Limits.** A number that names nothing may come to name an object that its new shard makes later. Dumps and the change stream carry each shard's own numbers.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`. `TestRowsThatAMoveChangesOrStopsAt` requires the refusals, and both remedies. Nothing tests a number that names an object only later.
