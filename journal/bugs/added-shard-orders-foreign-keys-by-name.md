# An added shard fires foreign keys in another order (open)

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** With two foreign keys to one parent, the same `DELETE` works on an old shard, and gets 23503 on the added one.

**Cause.** A dump makes constraints in the order of their names, and PostgreSQL fires them in that of their making.

**Left to try.** Make them in shard 0's order, and compare that.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard/added-shard-orders-foreign-keys-by-name` is expected to fail.
