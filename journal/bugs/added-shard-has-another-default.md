# An added shard gives a domain another default

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** A domain whose default was dropped has its base's on the added shard. One insert stores NULL for some keys, and 7 for others.

**Cause.** The shard is built from a dump, and the join compares only what routers read.

**Fix.** The join drops such defaults after the dump, those of children and partitions too. It then [compares every stored tree](../decisions/joining.md#what-a-dump-loses).

**Cost.** A join is now refused for a constant that its text doesn't hold, such as an `xml` default with a declaration. The added shard used to get another.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`.
