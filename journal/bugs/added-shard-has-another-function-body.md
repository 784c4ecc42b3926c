# A function means something else on an added shard

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** A function with a SQL-standard body is named like its table. On the added shard it compares a column with itself, and charges 5000 for 10.

**Cause.** PostgreSQL prints the parameter as a name that reads back as the column, and the shard is built from that text.

A second form was found while fixing it. After an `OUT` parameter, PostgreSQL prints `$2` with the name of the first input.

**Fix.** Shard 0 prints each such body again with its parameters' names taken away, and that replaces the dump's. The join then [compares the stored trees](../decisions/joining.md#what-a-dump-loses).

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`.
