# A function was routed by another parameter

**Found by** a developer who followed a tester's lead about moves, in release 0.3.0.

**How it shows.** `f(OUT n, a, b)` has a SQL-standard body that reads the rows of the key `$2`. It runs on the shard of `a`, and finds none. A function that is named like its table is refused for no reason.

**Cause.** Routers read such a body as PostgreSQL prints it, and that [misprints parameters](added-shard-has-another-function-body.md).

**Fix.** `zoneproof.body_of` prints them as numbers in both cases, for routers and for joins. The migration prints existing bodies again.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`.
