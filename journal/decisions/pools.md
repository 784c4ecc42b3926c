# Slow shards and the applications' pools

## Problem

On [256 shards](fleet-256.md), 26,800 of 30,720 pooled connections were waiting for nodes, and healthy shards' checkouts queued in their applications. Routers already [refused what fills a pool](queues.md), but that was built on four shards.

One machine can't hold that shape, so `BenchmarkFleet` runs the router's own rules in a model of it: 256 shards, and pools of 768 that are each spread over four routers. Round trips are the fleet's, 10 ms to a router and 25 to a node, and buyers retry as a sale's do.
It has no CPU, and no replica reads. A healthy checkout's p99 in it is 254 ms, so the figure to watch is the wait for a connection, whose limit is none.

| Where a pool's connections go, at 450,000 requests a second, by those trips | |
|---|---|
| Healthy requests, waiting for a node | 38% |
| The same, on their way between application and router | 17% |
| Left for slow shards and for refusals | 45% |

## Why the old rules did not act

With five starved shards, other shards' requests waited 6.8 s for a connection.

1. **Slow requests had to hold half of the pool.** It is full before they do.
2. **A connection looked free between transactions,** though its answer or its next `BEGIN` was on the way. So a full pool looked up to a third empty.
3. **A lane was judged by the requests that ended.** A router sees less than one of a starved shard's checkouts end each second, and needed five answers with no gap of 2 s. It also needed eight requests in the lane.
4. **Nothing was refused for 5 s after a zone's loss,** which is when winners starve.
5. **A pool was as large as its part that had been used.** A pool that hands out its latest connection first then always looks nearly full. This one errs the other way, and showed once the others were mended.

No threshold mends that. With an eighth in place of a half the wait was 5.3 s, and with one request in place of eight too, 5.2 s.

## The rules now

- Every 50 ms a router looks at the requests that are still waiting. A lane's *debt* is their time beyond three usual waits, and prompt requests pay it off. It is slow after 250 ms in debt, counted only while the same pool's others are served.
- A lane is a key, a first statement, or a shard. A late request answers to the narrowest in which it found others, so a hot row that is reached under other keys is not blamed on its shard.
- A pool's own requests must have been late for as long. Another pool may begin with the same statement, and want other rows.
- A connection counts from its login, and is spare only if it has been idle for a whole round trip.
- Slow lanes that hold an eighth of a pool are refused once it has been seen to run out for 100 ms. A sixteenth is then kept spare. Each shard is left twice an equal share, which on four shards is the half that it had before.
- Primaries say when their machines are full. If most are, [a shard is measured against itself](../bugs/busier-shard-is-refused.md).

Each trouble lasts 15 s. A starved shard serves 15% of its demand at 450,000, and a short one 45%. A slow partner adds 2 s to each commit and read, and a slow host makes round trips five times as long.

| Other shards' wait for a connection: p99 in ms, before and after | 300,000 | 450,000 | 600,000 |
|---|---|---|---|
| One starved | 0; 0 | 18; 1 | 2,065; 76 |
| Five starved | 2,914; 0 | 6,805; 80 | 9,326; 144 |
| Five starved, as a zone is lost | 2,760; 0 | 5,867; 105 | 9,272; **1,530** |
| Twenty short | 2,033; 0 | 6,325; 82 | 8,799; **866** |
| Ten slow partners | 0; 0 | 2,243; 151 | 5,255; **270** |
| Fifty slow hosts | 0; 0 | 0; 0 | 2,839; **2,887** |
| Those, and five starved | 3,031; 0 | 7,068; **1,775** | 10,390; **5,072** |

No healthy shard's request was refused, nor any when all were slow alike, nor any in a zone's loss alone.

| Each change by itself: the same wait at 450,000 | Five starved | And a zone lost | Fifty slow hosts' own longest |
|---|---|---|---|
| **All** | 80 | 105 | 2,353 |
| Slow lanes must hold half | 2,138 | 2,142 | 1,970 |
| Idle at once counts as spare | 2,173 | 2,130 | 1,997 |
| Nothing is refused for 5 s after a loss | 80 | 1,968 | 2,353 |
| Connections count from their first request | 125 | 105 | 5,310 |
| An eighth is kept spare | 38 | 57 | 13,439 |

That table is from before the rule for many slow shards, below.

## The price

**A refused buyer waits longer than it would in a queue,** since retries come in no order, and pause for up to a second. Behind ten slow partners at 450,000, the longest rose from 11 to 17 s. On starved shards it was about 21 s either way.
So this shortens the others' waits, and never the longest checkout. Only moving the lead does that.

## On real clusters

Few shards give a router all the evidence that the old rules needed, so little should change there. `dev bench --only slow-partners --cores 12 --rate 4000` has 16 shards, of which two get slow partners. Three runs each, alternately, on quiet cores:

| | Old rules | New |
|---|---|---|
| Other shards' p99, ms. Their median is 93, since the zones are 20 ms apart | 247; 240; 240 | 203; 239; 217 |
| The slow shards' longest, s | 3.5; 4.9; 3.9 | 3.1; 5.3; 6.1 |
| Refusals while they were slow | 1,447; 3,746; 1,699 | 0; 2,463; 2,242 |
| Refusals once they were well again | 44; 1,454; 534 | None |
| A router's µs for a request, in `peak` | 147; 144; 141 | 148; 143; 148 |

### A refusal had become dear

Under either rules, `slow-shard` and `hot-key` kept the others waiting for over a second, where [they once waited 0.1 s](queues.md#refusing-early-or-queueing). There were two causes.

`slow-shard` starved only a primary, which has since learned to hand over, and then filled the others' cores. It now starves all three seats.

And pgx forgets a prepared statement when a query fails. A `Prepare` now waits for some primary to confirm the catalog, and a router asked the nearest, which might be the slow one. Each request is refused about ten times, so
those waits took the half of the pool that the refusals had freed. A primary that has just been slow is now asked last. Single runs of `slow-shard`, on four cores of a busy machine:

| | A refused try: mean and longest, ms | Tries | The others' p99, ms |
|---|---|---|---|
| The nearest primary confirms | 7.6; 59 | 33,000 | 1,946 |
| **A slow one is passed over** | 6.3; 33 | 50,000 | 832 |
| And the client doesn't prepare again, as a sale's doesn't | | 110,000 | 154, and 48 after the first second |

**On two shards, no gain is shown, and a loss is not ruled out.** Each experiment offers twice a rate that it has just measured. In the alternating runs below the host withheld up to a fifth of the CPU, in bursts,
and the offers came to between 1.2 and 14 times what was served. They were higher in most runs of the new build. They should be repeated on a quiet machine.

| The others' p99 in ms, and what the slow side sold a second | Old | New |
|---|---|---|
| `slow-shard` | 1,313, 382; 760, 397; 1,980, 370 | 3,658, 311; 2,391, 302; 2,863, 412 |
| With a client that doesn't prepare again | 117, 452; 329, 401; 406, 408 | 360, 342; 389, 314; 116, 436 |
| `hot-key` | 762, 335; 355, 166; 2,410, 156 | 5,035, 71; 3,506, 75; 3,122, 165 |
| With such a client | 52, 299; 316, 183; 725, 171 | 1,340, 72; 685, 80; 323, 166 |
| The same, on four shared cores | 74, 304; 107, 314; 309, 178 | 122, 200; 165, 175; 71, 200 |
| `hot-key` on a quiet host, before the last two changes | 1,323, 386; 1,259, 410; 1,444, 382 | 1,327, 355; 1,157, 384; 1,169, 359 |

## What failed

These figures are from drafts.

- **My first version was worse than none** where a fifth of the shards were mildly slow, as on the real fleet. At 450,000 the pools had never been full, and it raised those shards' longest from 2 to 13 s. A margin that is kept spare is capacity lost, and the refused then return as a flood that keeps the pool pressed.
  Hence the true size, the evidence of running out, and the small margin.
- Where such shards do fill the pools, refusing them all took the others from 2.8 to 1.9 s, and themselves from 4.3 to 18. So if over a tenth are slow, each keeps eight connections of a router's part of a pool. Their longest is then 7.6 s.
- A limit for each shard of twice the spare connections, as switches share a buffer. Five shards together left too few: 1,204 ms at 600,000, against 50 for one limit on all.
- [A margin only for lanes that have waited a second](pools-margin-for-stalls.patch). A lane that is held to its share waits less than that, so twenty short shards cost 474 ms at 450,000.
- Counting a lane's time in debt by its arrivals. A fleet's lane has two a second, and 70 connections of each pool were taken before it counted as slow.

Not built: a verdict from the node, which sees all routers' requests. Over half of the fleet's waiting was between router and node, where it sees nothing.

## What stands in the way

- **A pool that healthy requests nearly fill.** At 600,000 they need 72%, and each refusal holds a connection for up to three round trips. The fleet's highest rate was of this kind, and needs larger pools or fewer crossings.
- **The first 2 s after a failover,** in which requests are held. Five starved winners take 300 connections of each pool in that time, at 600,000.
- **A driver that prepares again after each refusal.** It waits for up to two round trips to a primary and its replica, since a router has one such question out at a time. To spare it that, DDL would have to wait for routers' leases.
- A pool that opens connections as it needs them looks full at its high-water mark.
- A router still [steps aside under its own load](../bugs/door-swings-a-crowd.md). Its pings don't tell its own queue from a slow host or link, for which it must.
