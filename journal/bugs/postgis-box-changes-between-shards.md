# A box of PostGIS changes between shards

**Found by** an independent tester of schemas, in release 0.4.0.

**How it showed.** A query that tests points against the `ST_Extent` of some of them misses those on the edge. `CREATE TABLE AS` stores rounded boxes with no SRID, and the copies of a reference table differ. A move notices such a value, and stops. A cast to `geometry` avoids it.

**Cause.** Routers pass values as text. PostGIS prints a `box2d` or a `box3d` with 15 digits and no SRID, and neither was among the three inexact types, which Go and SQL each listed.

**Fix.** `zoneproof.prints_inexactly` is the one list, and has the extensions' types that are known to be exact. A value of any other is read back from its text, and gets 22000 if it differs.
A box is spelled with all the digits of its corners. A `box3d` with an SRID gets 22000, since no text has that.

**Cost.** Values of unlisted types, such as those of `isn`, pass between shards more slowly. A reference table with one needs a primary key of a plain type before a lone shard can grow.

**Test.** `TestAnUnknownTypePassesOnlyIfItsTextIsExact`, with a type of its own. The tests' PostgreSQL has no PostGIS, so boxes were tried by hand, on conda-forge's.
