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
| Letting the primary's own slot lag, to keep the catalog rows that standbys need | A new primary with no slot pruned `pg_proc` within 30 ms, which invalidated the only slot that could decode. | Each seat holds the three slots' `catalog_xmin` in a physical slot, and guesses one before a promotion if it has none. |
| A new slot for each rebuilt seat | Three failovers within 3 s rebuilt all three seats, each before the last one's slot was of use. Consumers lost their place in 2 of 21 short runs of `dev chaos`. | A copy or a rewind brings along the primary's slot, with the WAL that it needs. |
| Waiting for the walsender in `poll(2)` | It blocked a node's only thread, and halved the commit rate. | The socket joins Go's poller just for the wait. |
| Reading keys and types from the catalogs | They may have changed by the time that a row is decoded, so two seats could disagree. | DDL writes each table's definition to a published table. Each block of the log names the last one. |

## Where it falls short of rule 15

Consumers get an explicit error in each case, never a silent gap.

- A rebuilt seat takes over its primary's slot. If the primary has no valid one, the seat makes its own, which cannot
  decode the past, and it doesn't wait for two others to be able to. If all three are in that state, the log begins anew.
  It does so too when the only seat that might still decode has been out of reach for a minute.
- In 684 faults of `dev chaos`, weighted towards rewinds and elections, a standby's slot was invalidated twice just after
  a promotion, for a reason not established. No consumer lost its place. That was before rebuilt seats also took over
  the primary's horizon, whose absence is the likeliest cause.
- The row-size trigger doesn't see a value that `ALTER TABLE` computes. If such a row passes 1 GB as text, a later write
  to it cannot be decoded, and the log begins anew after it.
- Throttling is a pause at the gate, so it slows reads too.

## A lowered horizon doesn't reach old sessions

`TestAPrimaryThatWasJustRebuiltSparesItsPeersSlots` failed 3 times in about 75. The new primary pruned `pg_proc` past a horizon
that it had just set. A backend remembers the highest horizon that it has seen, and sessions survive a promotion. A standby that
has to guess a horizon before its promotion now ends its sessions too, and the test then passed 140 times of 140.

The same may explain the rare loss of a standby's slot in chaos runs, since `LowerHorizon` ends no session. That is not fixed.
