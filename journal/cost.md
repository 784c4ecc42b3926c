# Cost per request

## Problem

The first whole cluster used 1.5 ms of CPU for each request of the mixed sale: 8 shards at 5,000 requests a second overloaded 8
cores. The profile was flat, but `vmstat` showed 74 context switches a request, and `perf record -e cs` named them.

The figures are single runs on 8-core virtual machines whose speed varied by up to half from one minute to the next. They
guided the work and are not results; [docs/performance.md](../docs/performance.md) has those.

## Steps

| Change | Measured | Before | After |
|---|---|---|---|
| `GOMAXPROCS` 1 in place of 2 | Cores used by 24 nodes, 2,000 requests/s (two machines) | 2.27 | 1.75 |
| Raw system calls on sockets, which don't wake the runtime's monitor | The same, on one machine | 1.75 | 1.07 |
| 5 ms between the gate's rounds, with the two above | Cores in all at 5,000 requests/s | 7.45, overloaded | 4.86 |
| At most two backends start at once | Longest stall in a switchover of 8 shards, busy machine | 328-423 ms | 238 ms |
| Quick reads in batches, identical ones run once | PostgreSQL's CPU for a saturated point read | 38-43 µs | 15-18 µs |
| | The node's | 22-24 µs | 13-15 µs |
| No reset after a tame write; reads linger in the router | CPU per request at the peak, against the peer's | 1.49× | 0.8-1.0×, both overloaded |

Batching and sharing went in together, so what sharing alone gains is not known.

## Wrong guesses

- **That PostgreSQL was the cost.** It was under half. The rest was Go processes waking, at 30 to 60 µs each on these machines.
- **That lingering is free.** Starting it at 50% busy left a closed loop of 384 readers with a third of the cores idle, and 31,600
  reads a second in place of 41,400. It now starts at 65%.
- **That one thread is harmless.** A system call that blocks can hold the only one for 10 ms. The change decoder did so on
  every wait, and halved the rate of commits until it used the runtime's poller.

## What stands between this and twice the peer

An interactive checkout is four or five round trips, each through a router, a node and PostgreSQL, where the peer has one hop
fewer. That is over half of the sale's CPU, and nothing can batch it without holding the hot row longer. Not tried:

- Counting writes to tables with a `text` or other long column as tame. The trigger that bounds their rows now sends them the
  slow way, although it leaves nothing in a session.
- Skipping the catalog check after each statement while the node knows that no DDL is under way.
- Dropping the second exchange by which a write's result is kept with its tag. A prototype doubled the rate on one hot row, but
  such a commit would end as 08007 when a failover caught it.
- Waiting for a token's position inside the batch's own pipeline, which saves a query on replicas.

## WAL segments

A change of timeline copies one segment, and a replica streams it twice. 18 switchovers on each of two machines, from the end of
serving to the new primary serving:

| Segment | Median | Worst |
|---|---|---|
| 4 MB | 115, 128 ms | 165, 160 ms |
| 1 MB | 98, 110 ms | 110, 120 ms |

Recycling is off, since a promotion renames and syncs each recycled file. The price is that every segment is zeroed before use,
which doubles the bytes written for WAL. Its effect on bulk loads was not measured.
