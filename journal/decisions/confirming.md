# Who confirms the epoch for a read

## Problem

A primary's read is linearizable only if no newer primary existed when it arrived, so a replica must confirm the epoch afterwards
(rule 1). At low load a primary read therefore took 2.9 ms, where stock PostgreSQL took 1.5 ms.

## Options

| | The primary asks, after the read | The router asks, in parallel with the read |
|---|---|---|
| Median read at 200 a second, with no writes, ms | 2.94, 2.95, 2.98 | 1.90, 1.94, 1.67 |
| The sale at 2 × 4,200 requests/s: median, ms | 5.4, 8.4, 4.1 | 5.0, 6.5, 5.2 |
| Its CPU per request, µs | 354, 382, 349 | 364, 371, 357 |

`zoneproof dev bench --only peak,latency` on an 8-core virtual machine, 4 cores for the servers, 1 ms between zones; three
alternating runs. The loser is [confirming-router.patch](confirming-router.patch), on commit 0589f06. Each router shares one
question among the reads that arrive while the last is out, and the gate passes a round with no barrier at once. The patch is
only good for timing: it doesn't handle a change of epoch, nor confirm errors and calls.

## Choice

The primary asks. The router's question saves a whole round trip, but only while the shard has no unflushed WAL. With writes under
way the read must wait for a barrier to reach a replica anyway, and that ack confirms the epoch for nothing. In a sale that is
every round, and the two can't be told apart.

The other reason is where the rule lives. Now one function in the node lets every byte out. With the patch, half of rule 1 would
be in the router, for each kind of request that can reveal something.

Most reads have since been [spared the barrier](settled-reads.md), and the primary's question now travels while they run.

A read that can't afford the round trip can go to a replica with a token.
