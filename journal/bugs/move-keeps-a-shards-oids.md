# Moved audit rows lose their table (open)

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** An `oid` column holds `TG_RELID`. After a move to an added shard, that names no table, or another.

**Cause.** The number is the source shard's own, and is stored as it is.

**Left to try.** Send an OID that names an object as that name.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard/move-keeps-a-shards-oids` is expected to fail.
