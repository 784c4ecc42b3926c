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

[pipelining.md](pipelining.md) and [sharing.md](sharing.md) take batching and sharing apart.

## Wrong guesses

- **That PostgreSQL was the cost.** It was under half. The rest was Go processes waking, at 30 to 60 µs each on these machines.
- **That lingering is free.** Starting it at 50% busy left a closed loop of 384 readers with a third of the cores idle, and 31,600
  reads a second in place of 41,400.
- **That one thread is harmless.** A system call that blocks can hold the only one for 10 ms. The change decoder did so on
  every wait, and halved the rate of commits until it used the runtime's poller.

## The second round

At 13,000 requests a second on 4 cores, a request cost 243 µs, of which PostgreSQL's backends took 110, routers 74 and the primary's
node 30. No function had over 2.1% of the samples. A test with pgbench showed why. The same four-exchange transaction ran side by
side in five variants, with 2 ms between its statements, so that a drifting machine affected them alike:

| Backend's CPU for a transaction | µs |
|---|---|
| Plain tables | 430 |
| With the row-size trigger | 445 |
| With the shard's guard written inline | 475 |
| With the guard as it is | 488 |
| Plain, with the tag emitted at the commit | 512 |

So a backend that has slept costs about 100 µs for each statement, and the cost follows how much code it touches. The changes
were chosen by that:

| Change | Why |
|---|---|
| The tag goes with the first write | It shares that wake-up's warm PL/pgSQL and SHA-256, and replaces that statement's check. The commit, which holds the hot row, is a bare `COMMIT`. |
| No check after later statements, while no DDL is under way | One statement fewer in each exchange. |
| Tables with long columns count as tame | The row-size trigger had sent half the sale's checkouts through a reset. |
| Requests and replies encode themselves | CBOR by reflection was 9% of the CPU of routers and nodes. |
| A token's `SET` shares a packet with the read after it | One write to a client in ten. |
| Replicas hear of their replay from the walreceiver | Token reads had polled PostgreSQL every 500 µs. |

Each is worth a few percent, which is less than these machines drift in a minute, so only their sum was measured: see
[docs/performance.md](../docs/performance.md).

These made no difference beyond that drift, in two to four runs each: `nice` for PostgreSQL or for replicas, `SCHED_BATCH` and
`SCHED_IDLE`, slices of 100 µs, transparent huge pages, separate cores for Go and PostgreSQL, and letting one or two statements
wait for a hot row in place of four.

Two faults of the benchmark had hidden gains. Each step of the search ran `CREATE TABLE IF NOT EXISTS`, which replaced our
backends and not the peer's. And with a zone down, two pools of 96 connections were the limit.

## What stands between this and twice the peer

An interactive checkout is 4.5 round trips, and the sale's six requests are 9.5. Each costs the router about 35 µs, of which
the kernel takes 42% and TLS 10%. Three and a half of them wake a backend, which nothing can batch: a transaction has its own.

Before the cores are full, the hottest counter is. It takes one request in 57, and stays locked from its `UPDATE` until the client's
`COMMIT` has come back, through six wake-ups. Timed inside the node and the router, with a zone down:

| Mean, ms | 6,000 requests/s, cores 52% busy | 18,000 offered, 87% busy |
|---|---|---|
| From the `UPDATE`'s result to the `COMMIT`'s arrival | 1.33 | 3.60 |
| Of that, in the router's run queue | 0.05 | 0.56 |
| Of that, from the router to the client and back | 0.27 | 1.27 |
| From there to the next holder's result | | 1.66 |

No leg stands out, so no one priority helps. Not built:

- Answering an `INSERT` inside a transaction before it has run, and sending it with the next statement. It would save a wake-up in
  each checkout, but a duplicate key would come back as 40001, not as the application's own error.
- Sending a new transaction's first statement behind another's `COMMIT`, on the same backend. By the figures above it would save
  about 7%, and a cancel could then reach a stranger's statement.

## WAL segments

A change of timeline copies one segment, and a replica streams it twice. 18 switchovers on each of two machines, from the end of
serving to the new primary serving:

| Segment | Median | Worst |
|---|---|---|
| 4 MB | 115, 128 ms | 165, 160 ms |
| 1 MB | 98, 110 ms | 110, 120 ms |

Recycling is off, since a promotion renames and syncs each recycled file. The price is that every segment is zeroed before use,
which doubles the bytes written for WAL. Its effect on bulk loads was not measured.
