# Large values, COPY, and a fair peer

**Problem.** A write of 1 MB cost 5.5 times the peer's CPU, and a `COPY` 3.4 times. One of TPC-C's checks took seconds. The target for each was 1.5 times.
The sale's comparison could also show us ahead, which a separately written client did not bear out.

Two virtual machines gave these figures. The *shared* one is an Intel Xeon whose speed varies by a third between runs. The *quiet* one is an AMD EPYC that ran nothing else.
Data was in memory unless a disk is named, and zones were 1 ms apart. Compare only within a table.

## Results

**Every target was missed.** [The manual](../../docs/performance.md#other-work) has the figures beside the peer: 2.4 times its CPU for a write of 1 MB, 3.6 for `COPY` into four shards, and 1.8 times as long for the check.
On the shared machine the first two had been 4.2 and 4.3, in one run each on a disk, the first with a row that differed between the sides.

The quiet machine ran a build without [these changes](#what-each-change-gained), and one with them, in turn. Each cell has three runs, in ms of CPU for one statement, on 4 cores.

| | Without | With |
|---|---|---|
| Write a row of 1 MB | 111, 84, 86 | 88, 70, 58 |
| Read it | 10.6, 11.2, 11.1 | 10.9, 9.9, 10.2 |
| Reads a second | 283, 266, 266 | 229, 256, 245 |
| Read 100,000 rows | 111, 113, 122 | 124, 111, 108 |
| `COPY` of 10,000 rows into 4 shards | 319, 306, 342 | 343, 303, 284 |
| Into one | 323, 271, 280 | 323, 257, 208 |

So only the large write gained clearly. `COPY` stayed within its spread. Large reads took a little less CPU, but six clients made a tenth fewer of them, probably since the node then fitted on one thread: it used 0.75 of a core, and had used 1.1.

## The floor (estimates)

On the shared machine a megabyte takes about 0.33 ms to encrypt or decrypt, and 0.3 ms to cross into or out of the kernel. Those two rates come from profiles.

| ms of CPU | A row of 1 MB | `COPY` of 10,000 rows |
|---|---|---|
| Three copies of PostgreSQL, as the peer has them | 18 | 87 |
| The walsender that decodes, with two system calls for each row | 3 | 22 |
| The guard and the row-size trigger | 1 | 12 |
| Passes through TLS: the request, the WAL twice and the change log twice | 4 | 7 |
| Crossings: those hops, the sockets to PostgreSQL, three ledgers and three logs | 7 | 16 |
| **In all, and times the peer** | **33; 1.5** | **144; 1.6** |

So each target is at or under the floor of this design, with no work in Go at all. What stops them is the change stream, which the peer doesn't have, and that WAL passes through nodes.
Both carry promises. Both profiles are flat: no function of ours has over 2% by itself.

## What each change gained

The shared machine, one or two runs of each, side by side. Each row gives the CPU of the part that it concerns, in ms for one statement.

| Change | Statement, and part | Before | After |
|---|---|---|---|
| The row-size trigger adds up its columns' lengths. It had printed the row as text, and again as JSON | 1 MB; the backend | 21 | 13-15 |
| LZ4 in place of PostgreSQL's own compression | 1 MB of JSON; the backend | 15.8 | 4.2 |
| Large buffers are shared, and strings are escaped eight bytes at a time | 1 MB; routers | 4.2 | 3.2 |
| The pacer prepares its statements. With several shards the function that it polls is wrapped, and was inlined 500 times a second | `COPY` into 4 shards; nodes' own sessions | 42-50 | 18 |
| A statement of up to 4 MB shares its plan with others of its shape. The bound was 256 kB | `INSERT` of 8,000 rows of literals; routers | 216 | 38 |
| The same, and the lexer searches for a string's end | One literal of 1 MB; routers | 19 | 6 |
| A node remembers a long text's verdict by its digest. It had read the text four times | That `INSERT`; primaries' nodes | 66 | 53 |
| | That literal, whose reading had ended at once | 15 | 18 |

Doubling a `COPY`'s buffers in the router was not timed by itself. Nothing made the reading of large results measurably cheaper.

`COPY TO`, inserts of 1,000 rows by parameters and by `unnest`, and rows of 16 MB were timed on one shard and on four. None cost much more for each byte than the two above.

## TPC-C's check

It compares each customer's balance with two correlated subqueries. The query gives the warehouse, which is the key of customers, orders and order lines. But a customer's payments may lie on any shard.
That one table made the router gather all four, and the shard then hashed 360,000 rows into [buckets](../bugs/correlated-subquery-is-quadratic.md).

| Option | On a busy machine | Verdict |
|---|---|---|
| As it was | 8.0 s | |
| **Leave the tables whose key is given, and run on their shard** | 1.5 s | Chosen. They keep their indexes, and no longer count towards what may be gathered |
| And print integers, numerics and strings into buckets without fixing settings for each | See the results | Chosen |
| Do so for every join | Not built | A plain join gains no index by it, and would read its source twice |

The planner still proves that what is left can run, and if it can't, everything is gathered as before. The price is that a table which stays and has no fit index is scanned for each outer row, as on one PostgreSQL.
With only the indexes that `go-tpc` makes, PostgreSQL itself ran past a timeout of 15 s on that check. So the benchmark gives both sides one more.

## A sale beside bulk writes

`dev bench --only beside-bulk` sells at 1,000 requests a second on one shard, beside six writers of 1 MB rows and then three of `COPY`, in closed loops. No run had an election or a failed attempt. But the sale is slowed.
On the quiet machine's disk, with 4 cores about 80% busy, its p99 rose from 12-17 ms to 124-134 beside the rows. Beside `COPY` it was 320, 420 and 462, with a longest request of 0.97 s. The build without the changes had 124-171, and 341, 311 and 234.

A trace had no one cause: about 10 ms between router and node, 7 at the gate and 3 gathering. The hottest row is held through several such exchanges, so its queue probably makes the tail.
One cause is that relays, the ledger and the decoder run for milliseconds on end. While they have all of a node's threads, Go looks at the network only every 10 ms, as it does [during waits for a disk](cold-shard.md).
So a node now keeps two more threads while over 8 MB of WAL pass through it in a second. Four pairs ran side by side, on the shared machine while it was overloaded:

| The sale's p99, ms | Without | With |
|---|---|---|
| Beside rows of 1 MB | 280, 351, 320, 194 | 225, 182, 294, 151 |
| Beside `COPY` | 166, 164, 182, 148 | 141, 128, 137, 97 |

In two of those pairs, a `COPY` took about 5% more CPU with the threads. This was not repeated on the quiet machine, and the peer's sale was not timed beside bulk writes.

## The peer

It had 128 backends for any load that writes, and closed loops had a fixed number of clients. Each closed loop now climbs to its best numbers first.

- The pool matters more than we thought. With 96 clients on 3 cores, the peer served 13,400 requests a second from 12 backends, 17,300 from 24, 11,300 from 48 and 7,800 from 96.
  That is why we had measured 0.9 to 1.2 times its rate, and now measure 0.55 to 0.64, as the other client did.
- The ORM's checkout served most with 768 clients on our side, but its p99 was then 3 s, and up to 2,000 attempts failed in a run. With 96 clients it served a sixth to a quarter less.
- Our worst gaps are sysbench's and TPC-C's rates. Both make over a dozen round trips in a transaction, and TPC-C's profile was flat. sysbench left a third of the cores idle, probably since each read before its first write
  holds a backend for a round of the gate.
- On a shared disk the peer's rate follows the hottest row's wait for a sync, and varied twofold, so the figures are from memory. That is its best case.
- A search tries each number once, for 1.5 s. On a noisy machine it can stop a step early, on either side.
- pgbench prepares a statement synchronously. With one thread and fewer backends than clients it deadlocked behind PgBouncer, so each client now has a thread.

## Tried and dropped, or wrongly guessed

- **A higher threshold for `malloc`'s trimming** (`GLIBC_TUNABLES=glibc.malloc.mmap_threshold=4194304:glibc.malloc.trim_threshold=16777216`) took a write of 1 MB from 50.6 and 49.4 ms to 45.1 and 43.6,
  by sparing page faults. Each of 120 backends could then keep 16 MB that it has freed, so it was dropped.
- **That a row's stored size bounds its text.** `pg_column_size` counts a compressed value as compressed. The first version of the trigger's shortcut rested on it, and was replaced before it ran.
- **That the benchmark's row was incompressible.** It was random text of 32 letters, new for each run. If its first kilobyte happened to repeat four letters, PostgreSQL tried to compress it all, and the backend took 31 ms in place of 13.
  That probably explains the wide ranges of [earlier figures](earlier-figures.md), the 5.5 among them.
- **That pacing held the rate down.** On a shared disk we wrote 27 to 35 rows of 1 MB a second, and 82 in memory. The likely cause is the [syncs of each small segment](bulk-wal.md#slow-syncs).
- **Compressing the change log** would cut 10 of the crossings and 4 of the passes for most data. It needs a new format that the previous release can't read, and was not built.
