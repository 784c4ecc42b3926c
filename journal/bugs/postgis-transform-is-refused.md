# `ST_Transform` is refused in a write (open)

**Found by** an independent tester who followed the manual, in release 0.4.0.

**How it shows.** A write that calls `ST_Transform`, or `ST_Buffer` of a geography, gets 0A000 for every key off shard 0. An index on such a call is refused too.

**Cause.** A router takes a call for all functions of that name. Some of those read `spatial_ref_sys`, which counts as unsharded, though every shard has all of it and nobody can write it.

**Not fixed.** A cure is to let any shard read an extension's read-only tables.

**Test.** None yet. The tests' PostgreSQL has no PostGIS.
