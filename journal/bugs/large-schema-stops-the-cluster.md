# A change of roles stopped a cluster with a large schema

**Found by** an independent tester of stress.

**How it showed.** With a thousand or two wide tables, every statement got 40001 after one `CREATE ROLE`, the `DROP` that would have cured it too.

**Cause.** That change needs the whole catalog read again. A node gave the reading 10 s, and then began anew.

**Fix.** The reading has no limit. All other work on a node's own connections gets twice the time after it has run out, and so does a router's fetch of the catalog.

**Other fixed times.** A [failing replay's](winner-cannot-be-promoted.md) was mended too. A promotion's already doubles, and a rewind's grows with its WAL.

**Cost.** Statements still get 40001 for as long as that one reading takes. `TestAChangeOfRolesFailsNoWriteWhileTheSchemaIsRead` shows that, and is expected to fail.

**Tests.** `TestOwnWorkThatOutgrowsItsTimeStillEnds` and `TestARouterWithNoCatalogFetchesALargeOneInTheEnd`.
