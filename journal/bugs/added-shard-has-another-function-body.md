# A function means something else on an added shard (open)

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** A function with a SQL-standard body is named like its table. On the added shard it compares a column with itself, and charges 5000 for 10.

**Cause.** PostgreSQL prints the parameter as a name that reads back as the column, and the shard is built from that text.

**Left to try.** Compare the stored trees, with OIDs made names.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard/added-shard-has-another-function-body` is expected to fail.
