# Global indexes

An index can now also be [fed after the commit](async-indexes.md).

## The problem

Orders are sharded by event, but each buyer asks for their own. On 256 shards and 32 cores, 60 such queries a second took a sale from 42% to 75% of the cores,
and 180 made its median wait 8 s. The aim was a lookup that costs under three reads by key on any number of shards, for under 20% more time in a checkout,
and no longer stall when a zone is lost.

## The two designs

| | Entry before the row | Fed from the change log |
|---|---|---|
| A checkout | Waits for a second shard's gate | Pays nothing |
| Reads on primaries, `UPDATE`, `DELETE` | Ask few shards | Ask every shard |
| Replica reads | Ask few shards | The same, and also each shard whose feed is behind |
| Who writes an entry | The transaction's router | Whoever follows that shard's log, which needs a successor when it dies |

Both were built. The loser is [global-indexes-change-log.patch](global-indexes-change-log.patch), on commit 578a068. It goes far enough to be measured: it knows
only integers, every router follows every log, and it takes a feed that answers for one that is current.

The sale ran on 6 shards at 300 requests a second, with half the buyers looking up their orders. Other work kept the 32-core machine at a load of 90 to 130, so zones were put
10 ms apart, to let round trips outweigh the noise. Each figure is one run, in milliseconds. Every answer was checked, and every run passed.

| | No index, no lookups | Entry before the row | Change log |
|---|---|---|---|
| Median checkout, statement by statement | 75, 65, 73, 60, 67 | 73, 59, 61, 63, 60 | 79, 80, 69, 62, 79 |
| Median read on a primary, in the same runs | 32, 28, 32, 26, 32 | 30, 26, 26, 25, 24 | 35, 35, 30, 29, 37 |
| Median checkout, as one statement | 32, 38 | 58, 62 | 42, 34 |
| Median read on a primary, in the same runs | 29, 34 | 29, 32 | 38, 31 |
| Longest checkout when a zone is cut off | 1,263, 1,392, 476 | 492, 659, 643 | 555, 1,318, 1,403 |

The reads show how busy the machine was in each run. Against them, a checkout of several statements takes 2.3 reads with no index, 2.2 with the log, and 2.4 with entries first.
One that is sent whole takes 1.1, 1.1 and 2.0. The longest stall varies far more between runs than between designs. That is as expected, since the two shards
that a checkout needs fail over at the same time. But five checkouts in nine then wait for a failover, not three.

With zones 1 ms apart, 600 requests a second and a load of 30 to 50, entries first took the median from 10.0, 10.8 and 11.4 ms to 12.0, 12.3 and 14.5, which is at the limit.
On 16 shards and 19 machines, at 60,000 requests a second, it took the median checkout from 30 to 43 ms, and the nodes from 45% to 65% busy. **That misses
the aim**, as does a checkout that is sent whole. Under load a round of the gate takes longer than the two statements that hide it, and each entry is nearly a
transaction of its own, which three seats replay and decode.

Entries first was chosen all the same. Reads go to primaries by default, so with the log an ordinary application would gain nothing: its query would still ask every shard.
No index that is fed later can mend that. A linearizable lookup must hear from somewhere that each acknowledged write has been, so either the write visits
the entry's shard, or the lookup visits all.

A lookup of one row costs 2.5 to 3.4 reads by key on replicas, in four runs on 4 and 16 shards. On primaries it costs 3.2 and 4.5, which misses the aim: it passes two gates.
It was 3.7 to 4.6 on replicas until searches of the index gathered as reads do, and its read of the rows counted as one by key.

## What was considered and not built

| Option | Verdict |
|---|---|
| The entry in the row's own transaction, in two phases | Three rounds of the gate, with the hot row locked |
| Commit the row while the entry passes its gate | If that primary and the router die together, as they do with a zone, the entry is lost. Recovery would need a record on the row's shard, and lookups would ask every shard until it was done, just when the cluster is weakest |
| Tell two of the three seats in memory, and store the entry later | One round trip, and no wait for a failover. But it is a second replication protocol, with its own recovery from a restart |
| Store entries just before each round of the gate | It would batch them at no cost in time, but every commit on the shard would wait for that statement |
| Trust the router's reading of the statement | Defaults, triggers and functions store values that it never sees. Its reading only starts the write early |

## Why no row is missed (rule 21)

**Writes.** A trigger's condition reports each stored value to the node, as an `INFO`, which no setting holds back. It refuses on a backend that a node of 0.1.0 opened. The node
runs deferred triggers before the commit and then makes the transaction read-only, so it has heard of every value. It commits or prepares only once the router has vouched for each.

**Builds.** Creating the trigger waits for every earlier writer, prepared ones included. So a row either was there for the scan that follows, or has reported itself. An entry's shard
answers only if the index is open in the same snapshot. That covers a replica that has yet to replay the build, and a router that hasn't heard of a drop.

**Sweeps.** A sweep must not remove the entry of a row that has yet to commit. Each entry has a date, and each shard a floor, which the trigger reads after the transaction has its id. The node
takes no entry that is dated before that floor. A sweep raises the floor, waits for every older id, and then scans the rows. It removes only entries that are below the floor and have no row. Any later
row has an entry at the floor or above. Dates come from clocks only so that a router can guess one that will do.

**Lookups.** An entry is durable before its row is visible, so a lookup misses only rows that were committed after it read the index. That alone is allowed. But such a commit may also have
changed a shard that the lookup does ask, as when a row moves, and rule 20 forbids seeing half of it. If no shard that was asked has begun a commit across shards since before the index was read,
there is no such commit. Otherwise the index is read again after the snapshots, and the statement starts over if it names a new shard.

The first version stopped there. A row could leave a shard and come back, and a sweep remove its entry, before that second read: 3 lookups of 71 then missed it, beside a loop of sweeps. So the statement also starts over if the
entry's shard has pruned in between. After three tries it asks every shard.

**Replicas.** An entry is older than its row, so a fresh replica has the entries of all rows that are 5 s old. The token's shards are asked besides, and so are those that the transaction has written.

Two things are left to the owner of a table. A function could write it during `ANALYZE` or a concurrent index build, which commit outside the node's control, and it could forge the setting
by which the trigger knows a current node. Neither happens by accident.

## What a lookup costs

This is the CPU time of
routers, nodes and PostgreSQL together for one query, in microseconds:

| Query | 4 shards, replicas | 16 shards, replicas | 4 shards, primaries | 16 shards, primaries |
|---|---|---|---|---|
| By the shard key | 87 | 155 | 136 | 223 |
| By a global index, one row | 255 | 438 | 435 | 1,004 |
| By a global index, two rows | 307 | 499 | 528 | 1,195 |
| With no global index | 2,032 | 7,387 | 2,209 | 10,118 |

Each figure is one run of `pgbench -M prepared -c 64` against one router of `dev up --direct`, on a busy 32-core AMD EPYC machine. Every query costs more on
16 shards, because the same 64 clients then make smaller batches.
