# A block's snapshot was later than its first query (fixed on one shard, open on several)

**How it showed.**

```sql
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT set_config('app.tenant', '7', true);
-- another session commits an update of key 7
SELECT v FROM t WHERE k = 7;   -- PostgreSQL gives the old value, and zoneproof gave the new one
```

The same happened after a session's advisory lock or unlock, a `PREPARE` or a `DEALLOCATE`. Call these *openers*.

**Cause.** PostgreSQL takes the snapshot for an opener. Here none runs on the block's backend, since nothing has named its shard yet.

**Fixed for a cluster of one shard.** There the router takes the snapshot before it answers an opener. That costs such a block one more round trip, and no other block any.

## What a cure on several shards would take

Take any shard S that the block may go on to use, and two runs. In the first, a client of another router commits on S just before the opener is sent. In the second, it commits just after the opener is answered.
PostgreSQL shows the block that commit in the first run, and hides it in the second.

Suppose that no message passes between the block's router and S's seats during the opener. Messages may be slow and clocks may differ, so no process can tell the runs apart, and both get the same answer.
That answer is wrong in one run, or an error in both. S was any shard. So a cure must do one of four things:

| It must | For example | Trouble |
|---|---|---|
| Reach every shard during each opener | Take a snapshot on each, and keep the one that is used. Or export one on each, shared by the blocks that wait together | Row security begins every block with `set_config`. Each would wait for the slowest shard, and through any shard's failover, though it uses another |
| | Note each shard's position, and give 40001 only if a row that the block reads has changed since | The same wait. Nor does PostgreSQL say which rows a query would have read |
| Have each commit reach every router | Tell them all of a position before acknowledging it | A lost zone's routers would stall every commit. Nor can stock PostgreSQL be asked for a past snapshot |
| Fail blocks that PostgreSQL runs | Open the block on shard 0, or on a shard that the setting's value suggests | Most tenants would be refused, or those whose key is not the value. Release 0.2.0 did the first for several calls of `set_config` |
| | Give 40001 if the shard has had a commit since the router last heard from it | A busy shard always has, and a retry begins with the same opener. The same holds for a busy key |
| Trust clocks | Rebuild the snapshot of the opener's moment from the times of commits | A clock that is off would hide an acknowledged commit, unless every commit waited out the error. Nor can stock PostgreSQL be asked for a past snapshot |

The last three give up something that is promised. **A second reading found that the first need not.** The opener could wait briefly for all shards, and the block get 40001 only if it then used one that had not answered. So a cure is possible.

It was not built, since it would be worse than the bug. Only an open transaction keeps a snapshot, so each such block would hold a backend on every shard until its next query, and with row security that is every block at this level.
The whole cluster would then have no more of them open than one node has backends, and any shard with a queue would delay them all. Its own blocks would get 40001 on every try.
Blocks could share an exported snapshot only if they came together, and each would need a second backend to import it.

## What is promised instead

With several shards, a block's snapshot is taken by its first query that runs on a shard. It has every commit that was acknowledged before that query was sent, and none that began after its answer.
It then stays the same, and conflicts with later commits give 40001.

An opener reads no row. So the block reads and writes just what it would in PostgreSQL had it begun at that query, and both levels rule out the same anomalies as there.
Only a client that uses an opener to fix the moment can tell, such as one that frees a lock and then expects to read what it saw under it. It should begin with a query that names the key.

On any cluster, a protocol `Parse` takes no snapshot by itself.

**Tests.** `TestALoneShard/the_first_query's_snapshot` compares with PostgreSQL, and `TestWhatCodeMayDoAndSee/a_late_snapshot` pins the promise.

**Still open.** What is left above is a wrong answer, as an independent tester of the known list showed in release 0.3.0. `TestWhatShardsDecideAlone/a_block's_first_snapshot` is expected to fail.
