# Sharing one execution among identical reads

## Problem

The sale is skewed, so many clients ask for the same event's row at once. Quick reads already wait together for a
[batch](pipelining.md), where PostgreSQL would run each copy.

## Options

1. **Run every read.** [sharing-off.patch](sharing-off.patch).
2. **Run identical reads of one batch once**, and give each client the result (`internal/node/serve/batches.go`). Identical means
   the same role, epoch, catalog, settings, key, SQL and parameters. It is the same answer that each could have had alone: all
   arrived before it runs, and none calls a volatile function. A read never joins one that has begun, and nothing is cached.

The median and range of three runs, by the method of [performance.md](../docs/performance.md#cost):

    zoneproof dev bench --only capacity,peak --side zoneproof --duration 3s

| | Every read runs | Shared |
|---|---|---|
| Requests a second per core | 2,644 (2,143-2,750) | 2,289 (2,195-2,667) |
| The same, with a zone down | 2,620 (2,266-3,050) | 2,775 (2,211-2,847) |
| CPU per request at the healthy capacity, µs | 296 (295-362) | 323 (312-333) |
| CPU per request at the peak, µs | 423 (373-434) | 413 (397-416) |
| The p99 at the peak, ms | 97 (31-363) | 40 (32-42) |

## Choice

**The on-sale shows no gain from sharing.** Every range overlaps, and the healthy median is better without it. So the lead over
the peer doesn't rest on it. A likely reason is that a read in a batch is already cheap, and that
[checkouts and the hottest counter](cost.md#what-stands-between-this-and-twice-the-peer) set the limit.

Sharing was built before this measurement, and stays because it is ten lines and bounds PostgreSQL's work for a stampede on one
row at one execution a batch. Such a stampede was not timed with and without it, nor was the share of the sale's reads that have
a twin counted. These figures would equally support removing it.
