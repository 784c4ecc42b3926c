# Killed zones, and the slow return

## Problem

[Two figures](figures-0.4.0.md#with-the-backlogs-changes-merged) had no explanation. Killed zones stalled checkouts for longest, though a reset connection should be noticed soonest. And one return took 1.1 s.
We traced 30 kills and 15 cuts, each with its return, by `dev bench --trace`. That machine's other cores were busy with test suites, and it disturbed the traced ones too.

## Why a killed zone is slow

| Found | Evidence | Change |
|---|---|---|
| `dev kill` freezes its targets first, so the reset comes late | In 29 of 30 kills a router had reported the silence before any link was reset, by 34 ms at the median. On an idle machine the vote came 138 ms after the command, for kills and freezes alike | None. A real crash may be noticed sooner than any that we time |
| **Replica reads often didn't give way.** A router held them only while it reported a silence, and a report ends with the zone's last link | In 13 of 30 kills, a router never reported, or lost its last link within a tick of losing the primary. In the two that we read, reads went on through the backlog | A zone whose links have all closed counts too |
| A freeze and a kill read all of `/proc`, and a kill does so twice. That runs in the process which has the clients and the delay proxy | It used 226 ms of CPU in the 250 after a kill's vote, and 187 after a cut's | None. See below |
| A restarted zone is slow at first, and so [earns patience](zone-verdict.md#design) | Up to 80 ms in place of 50, in one sale | None |

On the idle machine the medians were about 285 ms for cuts, 395 for freezes and 450 for kills. So most of the gap lies between a cut and a freeze, which look alike to the survivors. The freezes were traced and the cuts were not, but tracing made little difference to the kills.
We guessed at the reading of `/proc`, and [took it out](killed-zones-no-scan.patch). In two pairs of sales on the busy machine, 12 kills then took 279 ms (170-461), against 286 (148-1,097). That proves nothing, and **this part of the gap is still unexplained.**

So is another. In two of 18 kills on the idle machine and two of 30 on the busy one, one of the two routers never reported the zone, and the vote came 70 to 100 ms late. It was zone c each time, when both witnesses had lately restarted.

**A busy machine's failover waits for `fork`.** From the vote to serving took 38 to 94 ms on the idle machine, and up to 257 on the busy one, often with the shard's cores idle. In the slow ones that we marked, the time went to the promotion or to the voter's new walreceiver.
`perf` showed postmasters asleep in `dup_mmap`, on a lock that all processes which map one file share. So separate cores don't part a cluster from other PostgreSQLs on its kernel.

## The slow return

The return of 1.1 s had left no trace. We caught one of 2.9 s, at 60% load:

1. Both of the lost zone's shards had gone to one zone, which then led three of the four, with its cores about 90% busy.
2. As soon as those shards were whole again, both began [the analysis that follows a failover](upkeep.md). Each cost about 300 ms of CPU, though the tables were small. We know it by when the new primaries' own sessions used that.
3. The hottest shard fell behind, and refused requests. Its backlog then met its planned failover, to a seat that had started 4 s earlier.

The analysis had waited for the lost zone, and so began just when that returned. It now waits until the shard has been whole for 5 s with a core to spare, or half of a lone one. It still waits no longer than `autovacuum_naptime`.
The price is that a busy machine analyzes a minute after a failover, and not at all while failovers come more often than that. The benchmark sends the leads home within seconds, so it no longer sees this work, which is put off and not saved.

That was one cause, and not the only one: returns of 0.7 s remain. An ordinary return's longest checkout is in the planned failover, which the benchmark makes 2 s after the shards are whole. The seats themselves would wait for 20.
A seat that has just started also answers reads before it has backends for them, and those reads took up to 1 s.

## Retries lost their places

The longest checkout was a retry after 40001 in about half of the losses. We set each retry's end against that of the checkouts which came while its first try was stuck. With [its place](backlog.md#a-retrys-place) it should end before them.

| Retries | Ended over 40 ms after those | Cause | Change |
|---|---|---|---|
| Of a session that had moved | 12 of 30 | Its new router told only the primary, if it had yet to miss that | It tells all three seats |
| Others, for the two hottest events | 13 of 26 | The first three to arrive got the place, and routers send what they have held in any order | The first three to have begun get it |
| The rest | 3 of 39 | | |

## Each change by itself

The builds took turns on the busy machine, in three rounds of six losses. Each row adds one change to the one above. In one round of each series the machine was so disturbed that sales fell seconds behind, so those rounds are left out, as is a first try of the second series at 4,300.

| Longest checkout, ms: median and range of 12 | Losses | Returns |
|---|---|---|
| Kills at 4,500 a second: `456012e` | 378 (286-761) | 255 (140-1,000) |
| The analysis waits | 480 (241-1,314) | 276 (198-884) |
| Reads give way to a killed zone | 498 (253-1,675) | 304 (173-2,147) |
| Cuts at 3,200 a second: that build | 372 (171-749) | 170 (78-259) |
| All seats expect a retry | 245 (131-541) | 134 (78-267) |
| The place goes by age | 294 (150-472) | 137 (93-226) |

**These show neither a gain nor a loss.** The machine grew busier during the first series and calmer during the second, which the rows follow. In the last three, 4 of 18, 4 of 13 and 1 of 19 retries ended over 40 ms late.

## Together

    scripts/time-stalls '--rate 3600' '--only killed' '--only cut-off' '--only killed --trace A' '--only frozen --trace B'

The builds ran alternately, three times each, on an idle 32-core AMD EPYC virtual machine. No connection broke, and no commit got 08007.

| Longest checkout, ms | `456012e` | With the four changes |
|---|---|---|
| Cut off | 277 234 461; 451 335 222; 303 230 281 | 385 297 250; 388 286 263; 407 226 217 |
| Frozen, traced | 343 406 1,144; 316 656 331; 437 508 369 | 338 450 407; 350 372 273; 592 385 452 |
| Killed | 386 486 646; 389 358 563; 354 520 440 | 501 321 461; 486 290 329; 580 486 470 |
| Killed, traced | 541 350 910; 434 424 974; 416 681 430 | 563 377 420; 435 435 732; 329 601 564 |
| All 36 losses | 420 (222-1,144), and 6 over 600 | 398 (217-732), and 2 over 600 |
| 36 returns | 264 (135-1,024), and 8 over 350 | 250 (112-725), and 7 over 350 |

The medians have not moved. The worst cases are shorter, but they are few, and the old build's first run was the machine's slowest. The changes were kept since each mends a mechanism that the traces showed to be failing.

## Not built

- Choosing an heir by how many shards its zone leads. With four shards, zone c's went to the zone that led two already in 8 of 10 kills. In the two that we read, that zone's cores were then full while the other's were half idle.
- Keeping reads off a new replica until it has backends. Checkouts have their own pool, so it would shorten only the reads.
- A failover with no `fork`. The voter starts two walreceivers, and the winner a walsender.

## Wrong guesses

That a long lease explained 170 ms in which two new primaries both waited: no primary with two replicas asked for one in the marked run. And that the reset is what tells of a killed zone.
