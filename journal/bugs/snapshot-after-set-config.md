# A block's snapshot was later than its first query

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

It was first left unbuilt, for fear of holding a backend on every shard for each such block. But a weaker promise is no fix, and `SET LOCAL` spares a client that cost.

## The fix on several shards

An opener takes a snapshot on every primary that admits requests (`router/txn/early_snapshot.go`). These **spares** are not parts of the transaction, so no commit, rollback or `SET` waits for them, and their loss costs nothing.
A spare becomes a part when the block first goes to its shard, and then catches up with the savepoints and settings. The first statement that uses rows frees the others.
Any request that would use rows on a part without the opener's snapshot gets 40001. That one check covers a silent shard, a failover, a new shard and a statement that starts over. It comes once the shard has a primary, so that retries don't spin.

| Not taken | Why |
|---|---|
| Ordinary parts on all shards, at one cut | One silent shard would fail every such block. A block uses one shard, so it needs no cut |
| Spares on replicas | The opener itself may take a lock or set a token, after which that snapshot is too old |

**Cost.** A prototype's block took 15 ms on four shards, not 8. A silent or full shard delays each opener by up to a second, until the router counts it as down. An opener during its own shard's failover leads to 40001. Blocks that begin with a key pay nothing.

A protocol `Parse` takes no snapshot by itself. PostgreSQL's manual ties the snapshot to the first statement, and `Parse` runs none.

**Tests.** `TestALoneShard/the_first_query's_snapshot`, `TestWhatCodeMayDoAndSee/a_late_snapshot` and `TestASnapshotFromBeforeTheBlockNamedItsShard`.
