# A dump that names `zoneproof.timeless` doesn't load into PostgreSQL (open)

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** A function casts through that domain, as the manual advises. One PostgreSQL refuses the dump.

**Cause.** A dump leaves the schema `zoneproof` out, and nothing stands in for it.

**Left to try.** Write stand-ins for all that the manual lets a schema name.

**Test.** `TestADumpThatNamesOurDomainLoadsIntoPostgreSQL` is expected to fail.
