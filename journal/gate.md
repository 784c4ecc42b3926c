# The gate

## Problem

A commit may be acknowledged only once two zones hold it, and no reader may see one that a failover then removes. The hottest
row of an on-sale is one counter, so whatever a commit holds its lock across sets the sale's speed.

## Options

| Option | Lock held across | Safe? | One hot row, commits/s |
|---|---|---|---|
| PostgreSQL's synchronous commit | A local flush, the trip to a replica, its flush | No: a cancel, a terminated backend or a function that sets `synchronous_commit` lets an unreplicated commit be seen | 349 interactive, 534 pipelined |
| Commit asynchronously, and hold every answer at a gate in the node | Only the client's own round trips | Yes: the check is outside PostgreSQL | 746 interactive, 5,009 pipelined |

`zoneproof dev bench --only hot-row` on an 8-core virtual machine, 4 cores for the servers, 1 ms between zones, one run. The
first row is the peer, behind PgBouncer. It was not built inside the node, since it is unsafe there too.

The gate's price is that reads on a primary wait as well. A primary read takes a trip between zones
that stock PostgreSQL doesn't, and each round costs three flushes.

## How a round works, and why

- **The node makes the acks, not PostgreSQL.** A walreceiver reports flushes that end inside a record. Had the mark of rule 10
  been raised to one, a healthy seat would restart below its own mark and count as an old disk. The relay therefore scans the
  WAL and acknowledges whole records only.
- **A flushed barrier confirms the epoch too,** since the replica took it after the waiter came. Only a round that needs no
  barrier sends a probe.
- **Freshness rides on heartbeats.** The echo of a replica's message carries the durable position, so rule 3 costs no message.
- **The walsender gets no status messages** unless it asks. Each would wake it, and it needs one only to shut down.

## What went wrong

| Fault | Found by | Fix |
|---|---|---|
| A new shard took 14 s to serve. A fresh copy of an idle primary got no WAL, so it had no flush to report. | The first run | The relay starts from the settled position |
| That fix let a replica acknowledge WAL from a copy, which the primary had never marked. With an old disk, an acknowledged write was lost. | The simulation | The primary marks every round |
| Every failover waited up to 50 ms more: the first round's probe left before any replica had connected. | Reading the driver for the simulation | A new relay is probed at once |
| With both replicas frozen, waiters stayed at the gate for ever. | A router test | They fail after 4 s, and the epoch goes on |

Giving up the epoch after those 4 s would have been simpler. But a live primary is what lets two wiped replicas copy afresh;
without it the shard needs an operator.

## Pacing

Rounds back to back were the largest single cost: 8 shards at 5,000 requests a second overloaded 8 cores. A fixed pause
would slow a lone client from one round trip to the pause, so the pause grows with the machine's load, and is skipped unless two
waiters have overlapped. [cost.md](cost.md) has the figures.
