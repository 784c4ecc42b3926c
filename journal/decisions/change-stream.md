# Change stream: decode once, or on every seat

**Decision: the primary decodes, and the replicas copy its log.** That adds a third to a half of the CPU that decoding
on every seat does, and consumers wait no longer. Every seat still keeps a slot, so any of them can take over.

The other design is [change-stream-every-seat.patch](change-stream-every-seat.patch). It is one line, since a replica
must be able to decode anyway, for a new primary that has no slot yet.

## Figures

One shard from `dev up --shards 1 --routers 1 --drills 0 --direct`, PostgreSQL 18.6. `pgbench -M prepared` through the
router updates one of 20,000 four-column rows in each commit, for 12 s. CPU is that of all three seats and the router,
from `/proc`. "Off" has no decoder, log or row-size trigger.

The three builds ran at the same time, once, on a 32-core virtual machine with a load average near 40 from other work.
That inflates every figure, so compare along a row. The walsenders' CPU is measured directly; a difference between two
totals is good to about 30 µs.

| | Off | Decode once | Every seat |
|---|---|---|---|
| CPU per commit at 700 a second | 1,579 µs | 1,690 µs (+111) | 1,928 µs (+349) |
| of which in decoding walsenders | | 58 µs | 176 µs |
| CPU per commit at 5,000 a second | 552 µs | 598 µs (+46) | 653 µs (+101) |
| of which in decoding walsenders | | 17 µs | 50 µs |
| CPU per commit, 128 clients in a closed loop | 494 µs | 528 µs (+34) | 576 µs (+82) |
| commits a second | 7,583 | 7,690 | 7,267 |
| One hot row, 64 clients, commits a second | 1,488 | 1,458 | 1,442 |
| Delay from write to `zoneproof changes` at 5,000 a second, median and p99 | | 8 ms, 23 ms | 9 ms, 23 ms |

Neither design slows the hot row, since neither uses `hot_standby_feedback`. On this machine that row was limited by its
lock, far below what the decoder can do.

Inserting five million rows in one transaction and deleting them in another gave all ten million lines, and 1.4 GB of
log on each seat. No node passed 45 MB of memory, nor the walsender 95 MB.

## What keeps it cheap

- A walsender writes each message by itself. The node reads in batches, outside Go's poller, and gathers lines for
  15 ms while the shard has a consumer and for 200 ms otherwise. Logs are synced every 2 s.
- Barriers and tags are messages, which pgoutput is not asked for, so their transactions send nothing.
- A replica moves its slot after 4 MB of WAL or 30 s. A new primary reads that much again.

## What did not work

| Tried | Result | Instead |
|---|---|---|
| `pg_create_logical_replication_slot` on a standby | It holds a snapshot, as `pg_replication_slot_advance` does. Under a hot row replay canceled it every time, and a rebuilt seat never got a slot. | A short-lived walsender does both. |
| Letting the primary's own slot lag, to keep the catalog rows that standbys need | A new primary with no slot pruned `pg_proc` within 30 ms, which invalidated the only slot that could decode. | Each seat holds the three slots' `catalog_xmin` in a physical slot, which only rises (see below). |
| A new slot for each rebuilt seat | Three failovers within 3 s rebuilt all three seats, each before the last one's slot was of use. Consumers lost their place in 2 of 21 short runs of `dev chaos`. | A copy or a rewind brings along the primary's slot, with the WAL that it needs. |
| Moving the slot only on a timer, first after half a second | With a failover every 0.4 s it never moved. Each primary read more WAL again, and after about 2,000 failovers the stream stood still. The audit of that sale failed. | A decoder confirms what two seats hold as soon as it starts. |
| Waiting for the walsender in `poll(2)` | It blocked a node's only thread, and halved the commit rate. | The socket joins Go's poller just for the wait. |
| Reading keys and types from the catalogs | They may have changed by the time that a row is decoded, so two seats could disagree. | DDL writes each table's definition to a published table. Each block of the log names the last one. |

## The horizon only rises

At first the horizon followed the three slots both ways, and a standby with none guessed one just before its promotion. Two
signs said that this was wrong. `TestAPrimaryThatWasJustRebuiltSparesItsPeersSlots` failed 3 times in about 75: the new primary
pruned `pg_proc` past a horizon that it had just set. And in 684 faults of `dev chaos`, a standby's slot was invalidated twice
just after a promotion.

A backend remembers the highest horizon that it has seen, and sessions survive a promotion. So a lowered horizon doesn't bind
them. PostgreSQL also saves a physical slot only at a checkpoint, so a crash could leave a seat with no horizon at all.

| Option | Outcome |
|---|---|
| End every session when the horizon is lowered | Tried for the guess, and the test then passed 140 times of 140. In general it would end clients' transactions on a primary, and leaves a window until they have exited. |
| Always keep two million transactions of the catalogs' history | Needs no word from peers, but a quiet database with much DDL would never vacuum its catalogs. Not built. |
| Write the slot's file before PostgreSQL starts, and only raise it | Chosen. No session can have seen a higher one, and a crash only takes it back. A peer that is away or has no slot holds it two million transactions back. |

Afterwards, two runs of `dev chaos --hold 1s` with PostgreSQL's log on, one weighted towards rewinds and elections, had 2,049
faults and 1,078 elections. No slot was invalidated.

## A halt instead of a gap

The log used to begin anew by itself when no seat could decode, or the only one that could had been away for a minute. A minute
is an ordinary outage, and a new snapshot of a large shard is dear. Now the stream halts, the gate slows writes so that the absent
seat can catch up from `wal_keep_size`, and only an operator can accept a gap.

What remains:

- If the only seat that can decode must itself be copied, its slot is lost, and the operator has to restart the stream.
  That takes both other seats to be without a usable slot at once. Keeping a seat's own slot through a copy was not built: only
  replay tells whether the catalog rows that a slot needs were pruned, and a copy skips it.
- The throttle is a pause at the gate, of 3 s at most. It slows reads too, and a writer that goes on for long enough still passes
  `wal_keep_size`.

## Which slots are dropped

The node applies `max_slot_wal_keep_size` itself, so `SHOW` gives -1. It drops a slot that holds more only if the stream can do without it, as it can a rebuild's, or a replica's while the other's is further on. If even the better replica's slot nears twice the limit, writes are held back. After the stream's own slot has been three quarters full, the others may also hold the most that it held, until a whole limit is written again. A seat whose PostgreSQL has just started first lets a whole limit be written.

A seat hands its slot on to one that is rebuilt, and one with no slot stands last in elections. A router reads from the seat in its own
zone while that is the primary or a fresh replica.

## Speed

    go test ./internal/changes/consumer -run '^$' -bench 'CatchUp|Delay' -benchtime 1x
    go test ./internal/changes/consumer -run '^$' -bench ZoneLoss -benchtime 10x
    go test ./internal/scenario -run TestStreamOfALargeTransaction -v -big-rows 5000000

| Measure | Result |
|---|---|
| Catching up on two million inserts, in a replica's zone | 2.6 million changes a second (2.0 to 2.7) |
| From a commit's acknowledgement to its line, at 5,000 commits a second, in the primary's zone | 4.7 ms median, 18 ms at the 99th percentile, 28 ms at most |
| The same in a replica's zone | 5.4 ms, 19 ms and 29 ms |
| From the loss of the zone with the primary and the consumer's router, to a change written since: the worst of ten | 0.09 s if it is killed, 0.56 s if cut off, 1.0 s if paused |
| Peak memory while one transaction's five million deletes stream | 47 to 50 MiB in each of the primary's node, the replica's and the command, and 85 MiB in the router; PostgreSQL's is not counted |

The benchmarks ran on an otherwise idle 8-core AMD EPYC virtual machine, with one shard, 1 ms between zones, and a consumer that
discards its lines. The first three rows are medians of three runs, but for the maxima. The last is one run on a busy 32-core one.

A router holds a large row once for each of its consumers, and a node doesn't. With one consumer, an update of a 120 MB row took the primary's node to 0.5 GiB of memory, and the router to 0.4 GiB.
