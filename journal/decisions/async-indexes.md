# Asynchronous global indexes (rule 21a)

## The problem

With [entries first](global-indexes.md), a checkout waits for the shard that keeps its buyer's entry. That cost 11% of the rate. Worse, it spread one slow or failed shard's stall
to the checkouts of all: 1 to 2.5 s on an uneven fleet, against 0.1 s with no index. The aim was a checkout that waits for no other shard, with lookups that keep every promise.

## Options

| Where late entries come from | Verdict |
|---|---|
| The change log | [Tried before](global-indexes-change-log.patch). Lines name tables and columns, which DDL changes, and a value must be hashed from its JSON. Decoding yields to a failover's backlog, and may halt or expire. Each of those would need a rebuild |
| Messages in the WAL | Cheaper than a row. But the feed's position must outlive failovers, restores and a rollback, and its WAL may be gone by then |
| The router's memory | Lost with the router |
| **A table on the row's shard** | Chosen. It commits, replicates, rewinds and is restored with the row, so no fault needs code of its own |

| Who carries them, at 256 shards and ten rounds a second | Calls a second |
|---|---|
| Each primary to each other | 655,000, over links that don't exist |
| Each of 120 routers, for its own writes | 307,000 |
| **One router for all** | 5,120 |

| How a lookup learns who is late | Verdict |
|---|---|
| Each router polls each shard | 31,000 calls a second for one poll a second. One stuck shard would make every outbox look late, and so every lookup ask all shards |
| A time in the entries' table, which replicas could read | It would compare two machines' clocks |
| **Watermarks in the memory of the entry's primary** | Chosen. A stuck shard concerns only its own values. The price is that a lookup waits out that shard's failover |

## The proof

Call the row's shard the *source*, and the shard that owns the value's hash the *keeper*.

**1. Every row has its entry, or has it in the outbox.** The trigger inserts it in the row's transaction, with the floor that it read after the transaction had its id. A feeder names a row for removal
only after the keeper's answer has passed the gate. The source removes only rows of that value and no later date. So rule 21's argument for sweeps stands, with the outbox's removal in the place of the
row's commit. So do those for chunk moves, which write their rows' entries first, and for restores and vouches, which rest only on an entry being durable before some later record of the source.

**2. A listing has all the rest.** It is one snapshot of the outbox, after which a replica confirms the epoch, so no later epoch had acknowledged anything when it was asked for. It starts at the oldest writer that was
running or had a row in an earlier listing of the same primary. It says if it was cut short, and the feeder remembers which hashes it left out. As a replica's heartbeat does, it gives the age of the
oldest prepared part, so it has every commit that any shard had shown that long before. Its position was durable before the snapshot, and the commits that were under way at that time have been outlasted,
since PostgreSQL logs a commit a moment before any snapshot has it.

**3. A watermark is true.** A delivery has a listing's watermark only if it has each of that listing's entries for the keeper that is not durable already. The keeper raises its watermark after it has stored them.
With 1 and 2, it then has the entries of all the source's commits up to that position and that time.

- The time is the keeper's own. Each of its answers has a *receipt*, for which it remembers the instant. The feeder returns the last that it had taken before it asked for the listing. So a slow
  or frozen feeder can only make a watermark older. A receipt of another primary counts for nothing, and a new primary starts with no watermarks.
- The position counts only under the source's vouch, since positions may be given again after one.
- The feeder dealt the entries by some map version of the keeper's. The watermarks hold for a hash only if the keeper has reached that version, and no chunk move has concerned the hash since.

Each watermark is a fact about the past, so several feeders at once, or a repeated call, do no harm. Leases only save their work.

**4. A lookup leaves out a shard only as a fresh replica might.** It reads the watermarks, and then the entries. If a shard is not asked, it had no matching row at its watermark. That is under 4 s old, by
rule 3's two clocks, and covers the session's token and all that it has seen of that shard (rule 4). If the token may follow a vouch that the router has missed, every watermark
must be later than the lookup's arrival. So it must if the token has met a commit whose shards it doesn't know, unless a listing has shown that any such commit is 5 s old.
A sweep waits 5 s after its scan, so the shard had no such row from the scan to the watermark either, and a row that has changed its
value is found under one of the two.

**5. It sees all of a commit or none.** The age of the oldest watermark that it relied on is its search's lag, in [rule 20's test](replica-order.md). So every commit across shards that it sees was shown before
those watermarks. That covers the commit's own rows, and also older rows that it changed. To write entries first for such commits would not have done: they can change a row whose entry is still late.

**6. Nobody else uses it.** The index is never `ready`, in the catalog or in the search that release 0.3.1 calls. A unique constraint makes it an ordinary one, in the transaction that reports all its rows' entries.

A lookup on primaries must hear from wherever each acknowledged write has been, so it asks every shard. It could instead wait two rounds after its snapshots, but it would hold backends and locks meanwhile.

## Measurements

These are sales through a door, on six cores of a machine that other work kept at a load of over 100. The kinds took turns on one cluster, except in the last two rows.

| | Synchronous | Asynchronous |
|---|---|---|
| All three seats of one shard in six are frozen for 1 s. The longest checkout of the other five, ms | 1,215, 1,187, 1,133, 1,270, 1,162 | 3,144, 152, 140, 132, 103 |
| Two shards, 2,500 requests a second each. CPU for a request, µs | 915, 941, 964 | 880, 903, 920 |
| The median checkout in those, ms | 17, 27, 32 | 17, 11, 18 |
| The median lookup, and its p99, ms | 9, 12, 15; 43, 45, 59 | 13, 9, 12; 59, 34, 51 |
| Eight shards, 300 a second each. The p99 of all read-backs, of which a tenth are lookups, ms | 78, 71, 105 | 205, 209, 204 |
| Only lookups, from pgbench on eight shards. CPU for one on replicas, µs | 895, 1,489, 1,444 | 1,201, 1,464, 1,476 |
| The same on primaries | 2,264, 2,309, 2,305 | 2,151, 9,494, 8,485 |
| Those shards at rest, 12 s after the build. Their nodes' CPU, ms a second | 143, 275, 178 | 404, 468, 474 |
| A frozen zone of three shards. The longest checkout, ms | 285, 283, 252, 511, 1,241, 506 | 381, 267, 197, 405, 1,069, 494, 647, 455, 278 |
| The [uneven fleet](uneven.md) loses a zone. The same, on eight overloaded cores | 9,966, 1,326, 1,080, 1,110, 1,390, 1,618 | 13,990, 1,132, 2,981, 1,979, 3,143, 1,762 |

**A stalled shard no longer stalls the others.** The one run of 3,144 ms was a new cluster's first sale, whose median was 960 ms. Another first sale gave 132.

**It saves 4% of the CPU, not the 11% of the prototype,** which kept nothing durable. The outbox's row is inserted, deleted, replayed and decoded. A round also costs each shard three statements
and two passes of the gate, whatever it carries. So at 375 requests a second for each of eight shards the kinds cost the same, 1,362 to 1,557 µs against 1,411 to 1,612.

**A zone's loss is no shorter.** The longest checkout is one whose own shard fails over, and both of its shards did that at the same time. On the uneven fleet the asynchronous kind was worse in five runs of six, and no cause was found.
That fleet has 40 entries a second for each shard, where rounds may cost a starved machine more than they save. In two more pairs, the synchronous kind gave 874 and 739, and the other 4,209 and 774.
With the final takeover and a fifth less load, they gave 2,280 and 829, and 751 and 617, and other shards' late p99 was 143 and 160 ms against 125 and 126. So this needs an answer from separate machines.

**Lookups pay.** One whose session has just used more than four shards waits for a round, and holds its connection meanwhile. With pooled connections on many shards that is nearly every lookup.
The row of eight shards was measured when a token that had met a commit always waited two rounds.

**At 256 shards,** `BenchmarkRound` does a feeder's work for 18,000 entries in 48 ms of that busy machine, and sends 2 MB. That is half a core of one router, without its network. No cluster of that size has run it.

## What was wrong at first

- Each router asked every 150 ms whether a feeder was needed. By arithmetic a dozen of 120 would have taken over at once, just as a zone was lost. They now share twenty such questions a second.
- A lookup that met a commit across shards tried the same watermarks three times, and then asked every shard. It now waits for newer ones.
- Ten rounds a second about doubled an idle shard's CPU. An unused index then got two, which did not cure that: any round of the gate kept the shard from resting. A listing [now needs none](settled-reads.md#other-answers).

## Limits

A shard that gives no listing for 4 s is asked by every lookup, which nothing that is fed later can avoid. While a keeper takes no entries, each listing still reads past its share of the outbox, so hours of that
would make the watermarks late for all.
