# An added shard fires foreign keys in another order

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** With two foreign keys to one parent, the same `DELETE` works on an old shard, and gets 23503 on the added one.

**Cause.** A dump makes constraints in the order of their names, and PostgreSQL fires them in that of their making.

**Fix.** PostgreSQL fires a table's triggers by their names, which end in an OID. The new shard's trade names until they have shard 0's order, and the join compares that. Indexes are made in shard 0's order too, so that a duplicate names the same constraint.

**Not built.** Making the foreign keys in order. A partition that came later has them in another order than its parent, and one statement makes both.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`.
