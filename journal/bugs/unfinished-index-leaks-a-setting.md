# An unfinished index's function left a setting for the next client

**Found by** a developer, by reading, and then shown on one node.

**How it showed.** While `CREATE INDEX CONCURRENTLY` ran, or after it had failed, an insert ran the index's function. A setting that this made stayed in the backend, where the role's next client read it.

**Cause.** The catalog's version rises only once a router announces the finished index. Until then the node's judge didn't know of it, and took the insert for [tame](../decisions/tame.md), which needs no reset.

**Fix.** The node already tracks whether such an index may exist, [for the sake of upserts](write-inside-an-upsert-stops-the-stream.md#the-crash). While one may, and users have any function, no write is tame.

**Cost.** In such a database, writes take the slower commit during any concurrent build with an expression, a condition or another method than B-tree. A finished index on a user's function had that effect already.

**A second fix.** A write that was judged just before the build began, and was then held up until the index took rows, still got no reset, nor a search for a tangled delete.
A build now first outlasts the tame writes that are running, as it does the commits that may run code. PostgreSQL would wait for their snapshots anyway. Each write pays an atomic store or two.

**Tests.** `TestAnUnfinishedIndexLeavesNothingForTheNextClient` and `TestABuildOutlastsTheWritesThatWereTakenForTame`.
