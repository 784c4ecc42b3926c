# A serial key was given twice despite `LOCK TABLE` (open after a rollback)

**Found by** an independent tester of short cuts and pooling, in release 0.3.0.

**How it showed.** A session locked a table and set its sequence to `max(id)`. An insert that waited for the lock had drawn its key already, so a later one got 23505.

**Cause.** A serial shard key is drawn before the insert reaches any shard. So are the serials of rows for several shards.

**Fix.** A transaction that has set a sequence under such a lock commits as an empty statement of DDL. Shards then take its locked tables for changed, and refuse whatever was planned for them before. The router plans the insert again, and draws again.
At first every such transaction did so. An independent tester of the fix found that two loaders of different tables then failed each other with 40001. It now takes a write that is waiting for a table.

| Not taken | Why |
|---|---|
| [Lock the table first](steps-read-before-the-tables-lock.md) | Every such insert would need shard 0, and commit in two phases |
| Lock on the key's shard, and draw again if that took over 100 ms | One more round trip for each insert, and gaps whenever a machine is slow |

**Cost.** Inserts pay nothing. The transaction that sets the sequence then costs what DDL does, and can get 40001 or 40P01 beside other DDL. A waiting write gets 40001 if its block has used that shard before.

**Still open.** A `setval` outlasts a rollback, and the DDL doesn't. So the key is still given twice if the lock's transaction is rolled back or lost, if no write has reached a shard by the commit, which is at least 110 ms after the `setval`, or if only dynamic SQL under `zoneproof.keeps_to_shard` calls `setval`.
DDL in a transaction of its own would fail the lock's holder too. Left to try: a number for each reset that shards keep outside transactions, and that each key carries.

**Test.** `TestDrawsOnSeveralBackends/a_key_behind_a_lock`. Its last step is expected to fail.
