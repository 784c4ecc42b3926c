# A dump that names `zoneproof.timeless` doesn't load into PostgreSQL

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** A function casts through that domain, as the manual advises. One PostgreSQL refuses the dump.

**Cause.** A dump leaves the schema `zoneproof` out, and nothing stands in for it.

**Fix.** A dump begins with a stand-in for each of these that its schema's text names: the domain, `shard_of`, `backend_pid`, `pg_stat_statements` and the two built-in roles.
They are in blocks that do nothing on a cluster, so a load needs no rule for them. `load --follow` leaves out a source's schema `zoneproof`, and refuses one that holds more than these.

**Test.** `TestADumpThatNamesOurObjectsLoadsAnywhere`.
