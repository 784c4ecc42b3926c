# `shard_table` changes stored values (open)

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** Rows that leave shard 0 lose their XML declarations, and get their generated columns computed anew.

**Cause.** They travel as text, and nothing compares what was stored with what was deleted.

**Left to try.** Give `shard_table`, steps and `load --follow` one way to carry rows, and one check of every stored column.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard/shard-table-changes-stored-values` is expected to fail.
