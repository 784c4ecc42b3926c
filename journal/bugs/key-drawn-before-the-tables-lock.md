# A serial key was given twice despite `LOCK TABLE`

**Found by** an independent tester of short cuts and pooling, in release 0.3.0.

**How it showed.** A session locked a table and set its sequence to `max(id)`. An insert that waited for the lock had drawn its key already, so a later one got 23505.

**Cause.** A serial shard key is drawn before the insert reaches any shard. So are the serials of rows for several shards.

**Fix.** Before a transaction may set a sequence under such a lock, its router names the locked tables to every shard. Their nodes keep that in memory, where no rollback undoes it.
An insert says when its values were drawn. Once it has run, and so has had the lock, its node refuses it if they are older than the end of such a transaction. The router then draws again.
The node reads that time against the quickest of the link's recent requests, so no two clocks need agree, and a delay on the way counts.

**A first fix** had the transaction commit as an empty statement of DDL. That missed a rollback, a lost client, an insert that had not yet come, and a bound portal of several shards, which kept its keys.

| Not taken | Why |
|---|---|
| [Lock the table first](steps-read-before-the-tables-lock.md) | Every such insert would need shard 0, and commit in two phases |
| Draw again after any `LOCK` | Frequent locks would starve inserts, and fail those in blocks |

**Cost.** Inserts carry a few more bytes, and make no more requests. The transaction that sets the sequence makes three more rounds. A waiting insert gets 40001 if its block has used that shard before, and so does a `COPY` that has drawn.
Beside 15 writers, 24 such transactions caused 67 errors of duplicate keys before, and none now. Of about 600 runs of `COPY`, 21 got 40001, against 10.

**Second fix.** A failover freed the lock, and the new primary knew of no reset, so the waiting insert came with its old key. A primary now takes every value that was drawn before it began to serve for outdated.
To store the tables' names on the shard would be exact, but needs a durable write that no rollback undoes. That was not built.

**Cost of that.** An insert that a failover held draws again. If it can't start over, as a `COPY` or an insert into several shards of which its block has used one, it gets 40001, even in a planned failover. The message says so; at first it blamed a change of the schema.
To spare a planned one, the old primary would have to hand over its resets, with their times by another machine's clock.

**Tests.** `TestDrawsOnSeveralBackends/a_key_behind_a_lock`, `TestKeyDrawnBehindALockThatAFailoverFrees`, and those of `node/serve/levels`. `TestAPlannedFailoverFailsNoCopyThatHasDrawn` is expected to fail.
