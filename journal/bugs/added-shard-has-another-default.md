# An added shard gives a domain another default (open)

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** A domain whose default was dropped has its base's on the added shard. One insert stores NULL for some keys, and 7 for others.

**Cause.** The shard is built from a dump, and the join compares only what routers read.

**Left to try.** Compare the shards' catalogs by meaning, with OIDs made names, before the join commits.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard/added-shard-has-another-default` is expected to fail.
