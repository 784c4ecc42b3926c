# A box of PostGIS changes between shards (open)

**Found by** an independent tester of schemas, in release 0.4.0.

**How it shows.** A query that tests points against the `ST_Extent` of some of them misses those on the edge. `CREATE TABLE AS` stores rounded boxes with no SRID, and the copies of a reference table differ. A move notices such a value, and stops. A cast to `geometry` avoids it.

**Cause.** Routers pass values as text. PostGIS prints a `box2d` or a `box3d` with 15 digits and no SRID, and neither is in `inexactSQL` or `zoneproof.prints_inexactly`.

**Not fixed.** A cure is to add both there, to spell their corners as floats, and to refuse a `box3d` that has an SRID.

**Test.** None yet. The tests' PostgreSQL has no PostGIS.
