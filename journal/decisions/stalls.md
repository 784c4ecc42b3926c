# Stalls: shorten the outage, and waste nothing on the backlog

## Problem

At first a frozen zone stalled checkouts for 586 to 676 ms on a machine with cores to spare, and for 727 to 799 ms on six cores at 60% of
capacity. To see why, we merged the logs of nodes, routers and PostgreSQL with the sale's history, timed each step of each
transaction in the node, and profiled the machine by the tenth of a second. One frozen zone before, and one after, in ms:

| | 4 shards on 6 cores, 5,000 a second | 2 shards on 4 cores, 4,000 a second |
|---|---|---|
| Both replicas suspect the primary | 313 | 191 |
| The winner has its vote | 319 | 202 |
| PostgreSQL is promoted | 336 | 216 |
| A replica streams the new timeline | 400 | 228 |
| The epoch's first record is flushed; routers know 1 to 17 ms later | 416 | 233 |
| The backlog is gone | 847 | 443, with the lost router's checkouts |

The backlog took as long as the outage. And the longest checkout was seldom the oldest: it was one that got 40001, or found its
seat taken, and joined the back of the queue. At a load ρ that queue is ρ times the outage long, and a second retry adds ρ². So at 60% a
millisecond of outage costs nearly two of stall, and so does CPU that is spent on anything else while the backlog lasts.

## What was changed

| Found | Change |
|---|---|
| Every warm backend was ended right after the promotion. Each reports `in_hot_standby` with its first answer, which the node took for a client's `SET`. | That report is ignored. |
| The pool then opened dozens of backends, at about 12 ms of CPU each. | While backends keep coming back it opens one at a time, and rests four times as long as that took. Busy replicas keep 16 warm. |
| One `UPDATE` lost the race for the hottest row for over 300 ms. PostgreSQL wakes all waiters, and a newcomer usually wins. | Identical statements go to PostgreSQL in groups of four, in order. After 25 ms with no progress all go, so deadlocks and timeouts stay PostgreSQL's. |
| Decoding restarted at the worst moment, and took 46 ms of CPU in the first 100. | It waits for the backlog, up to 400 ms. |
| The replica fetched the history, then the old timeline's last segment, then the same segment under the new one. | A replica that ends at the fork writes the history itself. |
| Detection was three quarters of the outage. | See below. |
| A vacuum on a 17 GB shard made the shutdown checkpoint take 250 ms, and a switchover's own checkpoint of 2 GB of buffers kept commits from the disk for over 2 s. Ten switchovers there stalled for 176 to 2,270 ms. On 10 GB with one disk, two stalled for 456 and 4,043 ms. | Vacuums are canceled, a large checkpoint is skipped, and PostgreSQL is killed once the successor has its WAL. The shard has two copies while the old primary replays. The 17 GB runs came before the checkpoint was skipped. |
| A rewind fetched 1,043 MB and took 9.7 s. Nearly all was WAL that it had. | The node hides the segments before the fork from `pg_rewind`, by narrowing its query. If a later version words that differently, they are fetched as before. |

On the 4-core setup, three frozen zones stalled for 713 to 804 ms after the first three changes, and for 286 to 352 ms once detection
and the history had followed. The changes were not measured one by one.

`backend_flush_after` is on, since a bulk load otherwise leaves gigabytes for whoever syncs next. The 5 GB runs used two machines of one kind.

| | Off | 256 kB |
|---|---|---|
| Switchover of 10 GB just after its load, ms | 604 | 153 |
| The same with 5 GB on a slower disk | 191, 1,182, 1,832 | 151, 644, 1,205 |
| The longest checkout just before those, ms | 109, 239, 392 | 30, 45, 57 |
| Updates a second of a 2 GB table with 64 MB of buffers, alternately | 2,641, 3,911 | 4,619, 3,938 |
| The whole 10 GB run, with its load, s | 66; 115 and 133 on earlier code | 114 |

## Detection

| Option | For | Against |
|---|---|---|
| Seven ticks, as it was | Rides out a starved process | 300 ms |
| Four ticks for everyone | Simple | Any pause of 150 ms in one process is a failover. Not built |
| Quicker heartbeats | | They are nearly all that an idle shard costs. Not built |
| **Four ticks if the zone's routers are silent too, else seven** | One starved process has living neighbours, and a lost zone has none | A zone that pauses as a whole for 200 ms loses its primaries. A single lost machine gains nothing |

The first long run under load then found a false alarm, five minutes in. The delay proxy seems to have paused for half a second: every
seat lost every other at the same tick. Both replicas suspected the primary, and elected another because they heard each other first.
Seven ticks would have done the same. Now a zone counts as lost only while the third is heard, and a seat waits three ticks before it stands once a
silent peer speaks again. Twelve pauses of the whole network, on 3 shards, caused 19 elections in the first version, 34 with quicker
detection alone, and none now.

## Overload

Twice the capacity, on 2 shards and 4 cores. Clients retry after 2 ms, then 4, and so on. The first row is from before the other work on CPU.

| A node refuses | Median time to refuse | Checkouts served a second |
|---|---|---|
| After 9 s | 9.0 s | 1,362 |
| At once, when the queue has stood for 2 s and holds over 1 s of work | 0.27 s | 368 |
| **After 1 s in such a queue** | 1.05 s | 1,507 |

Refusing at once was the obvious design, and collapsed: 825,000 refusals in 30 s took the routers' CPU, and every open transaction's
round trips slowed with them. A refusal that takes a second bounds the retries by the number of connections.
[queues.md](queues.md) has the rule that replaced this one.

## Under real load

The figures above avoid the lost router, and give the survivors the lost zone's cores. The [`losses`](../../docs/bench.md#experiments) do neither. With 4 shards and two cores for each zone,
at 2,550 requests a second, three frozen zones stalled 0.2.0 for 2,421, 1,035 and 890 ms. In longer runs of nearly the same code the sale often never recovered, and checkouts took over 15 s.
We merged all logs, and read each process's CPU clock every 50 ms.

| Found | Change |
|---|---|
| With a global index, every shard's commits wait for the lost one, and the hot row's holder among them. After 25 ms all its waiters went into PostgreSQL. Each commit then woke up to 100 backends, so each turn took over 25 ms, and that never ended. | While the row's last taker is still open, its queue keeps its order for 500 ms. Its key gets 8 backends. A waiter with a `lock_timeout` still ends that order after 25 ms. |
| A lost router's locks were freed 310 to 860 ms after the fault. The one look at the verdict found nobody blocked yet. | The verdict ends that zone's transactions, 90 to 170 ms after the fault. It is repeated on each tick, and so is the inquiry while a router still answers. |
| New and surviving primaries each opened up to 34 backends. With its first statements, each cost about 20 ms. | Every seat keeps twice the primary's usual peak. Replicas get its 32 commonest statements, and each backend plans the tame ones with `EXPLAIN (GENERIC_PLAN)`. |
| Those openings began during the outage, and took half a core from the election. | On cores over 40% busy, a shortage opens nothing in its first second. |
| Just after shard 0 had a new primary, another node's own session ran for 100 ms. Routers read the catalog again then. | A busy node reads it beforehand. |
| The new decoder took 160 ms of CPU inside the backlog. It had waited only for its node's queue, and the backlog was in the routers. | It waits until the cores have had time to spare for 250 ms, and at most 2 s. So does a replica's first move of its slot. |
| A promotion closed a session that the check of libraries at once opened again. | The session stays. |

A first rule opened backends whenever the cores were under 85% busy. One primary still opened 23, since the openings themselves filled the cores, and stopped only then.

Leaving out one change at a time gave these longest checkouts, in ms, at 2,200 a second through the door. Each row is one run. Other work on the machine changed the speed of these cores up to twofold
between runs, which the last column shows. So the rows suggest that warmth matters most, and prove little. The other changes were not timed alone.

| | Four frozen zones | Longest between the faults |
|---|---|---|
| All changes | 422, 611, 871, 912 | 576 |
| Without the rehearsed backends | 775, 6,202, 2,972, 1,575 | 3,390 |
| Without the limit on openings | 724, 2,798, 1,517, 890 | 1,356 |
| Without any but the last, and with no eviction at all | 1,235, 503, 1,220, 1,021 | 177 |

On that disturbed machine a zone 40 ms away stalled for 1,270 and 952 ms, and one that lost 3% for 469 and 1,632, then 3,531 after the heal. Switchovers took 295 and 479.
Restarts of routers took 4,487, with 3,003 failed attempts, and 286.

With 16 shards on the same 6 cores, at 1,140 a second, frozen zones stalled for 1,585, 506 and 2,889 ms, and their returns for 6.2, 1.5 and 15 s. In the returns that we traced with 4 shards, the
survivors' cores were full, so their primaries gave way to the idle zone, with no drain.

**Fewer backends.** Each backend that is in use has caches of its own, so a few serve more cheaply than many. [stalls-fewer-backends.patch](stalls-fewer-backends.patch) lends only 8 on busy cores, even if
more are idle. The product lends every warm one, the last used first, and on full cores opens no more for a queue of under 25 ms. [The patch lost](#what-drains-a-backlog), since a hot row alone can hold 8.

**Chores.** Three more changes come from trials with many routers, which were not repeated afterwards.

- With 84 routers behind a narrowing tunnel, a primary gave way at 6,000 packets a second with short TCP timers, and at 4,500 with the kernel's. A link now gets the short ones once it has really lost a packet.
- A router whose pings were slow sent 640 a second. Only a lost packet now causes that.
- Other programs' threads on other cores made one detection take 883 ms. A crowd now counts only while the process's own cores are full. A cgroup's quota needs no such count, since it makes the seat's own ticks late.

**The floor.** A new primary serves 220 to 350 ms after the fault: 120 to 230 for detection, 5 to 50 for the election, about 25 for the promotion, and 30 to 100 until a replica has the first record.
The last grows with the WAL in the current segment, which is streamed again. Ticks of 20 ms took 100 ms off the outage in a prototype, and next to nothing off the longest checkout, so detection was left as it is.

## Beside 0.2.0

"Now" is here `afea1de`, or `5e611dc` with 16 shards, timed as in [the record of figures](earlier-figures.md#under-load). With 4 shards its losses had a median of 975 ms, and its returns 469. These are the longest checkouts in ms, for zones a, b, c and a again. Semicolons divide the runs, and none was left out.
Yields count the primaries that gave way to a clearly better seat. The closed loops that set the rates lasted 2 s and left the cores 61 to 74% busy, so the rates vary.
All runs came before the door learned to keep sessions on a router that is only busy, in `cd039dc`.

| 4 shards | Zone | A second | Losses | Returns | Yields |
|---|---|---|---|---|---|
| 0.2.0 | Frozen | 2,066; 2,762; 2,802 | 2,502, 556, 1,417, 1,047; 2,911, 1,251, 1,638, 2,797; 2,712, 4,130, 904, 3,067 | 328, 328, 101, 324; 2,418, 171, 467, 3,707; 3,003, 2,491, 199, 4,160 | 0; 1; 6 |
| 0.2.0 | Cut off | 1,777; 2,957; 2,973 | 2,044, 415, 1,519, 663; 2,372, 2,156, 1,780, 1,211; 2,097, 2,060, 992, 2,205 | 206, 87, 323, 223; 1,076, 1,010, 2,174, 337; 1,976, 344, 155, 453 | 0; 2; 0 |
| 0.2.0 | Killed | 2,647; 2,558; 2,449 | 3,431, 1,338, 1,579, 2,529; 2,198, 2,089, 1,769, 2,091; 2,089, 722, 1,384, 2,261 | 5,946, 193, 322, 5,135; 268, 490, 177, 350; 1,407, 199, 173, 1,638 | 5; 0; 2 |
| Now | Frozen | 2,937; 3,315; 3,330 | 899, 901, 584, 1,093; 1,641, 3,373, 664, 1,350; 1,110, 976, 543, 845 | 383, 423, 351, 644; 486, 4,599, 322, 867; 927, 285, 240, 503 | 1; 1; 0 |
| Now | Cut off | 3,477; 2,359; 3,387 | 1,448, 1,638, 1,026, 2,072; 886, 396, 738, 1,233; 787, 700, 1,498, 1,165 | 467, 402, 318, 1,160; 545, 199, 188, 3,431; 382, 242, 356, 642 | 0; 8; 0 |
| Now | Killed | 3,285; 3,117; 2,385 | 974, 939, 831, 2,146; 1,018, 1,151, 849, 2,112; 905, 461, 398, 1,191 | 492, 470, 550, 6,084; 907, 773, 401, 1,702; 359, 243, 167, 568 | 5; 2; 0 |
| Now, at 0.2.0's rate | Frozen | 2,647 | 736, 577, 568, 1,446 | 416, 311, 309, 4,750 | 7 |
| Now, at 0.2.0's rate | Cut off | 2,647 | 1,018, 481, 674, 1,212 | 580, 169, 213, 3,251 | 4 |
| Now, at 0.2.0's rate | Killed | 2,647 | 426, 769, 878, 774 | 300, 349, 231, 318 | 0 |

| 16 shards | Zone | A second | Losses | Returns | Yields |
|---|---|---|---|---|---|
| 0.2.0 | Frozen | 2,653 | 1,277, 740, 1,074 | 267, 947, 171 | 0 |
| 0.2.0 | Cut off | 2,756 | 1,242, 646, 775 | 243, 246, 229 | 0 |
| 0.2.0 | Killed | 2,901 | 1,428, 963, 1,100 | 473, 120, 113 | 0 |
| Now | Frozen | 2,869 | 834, 506, 539 | 170, 114, 186 | 0 |
| Now | Cut off | 3,243 | 1,388, 446, 727 | 876, 384, 209 | 3 |
| Now | Killed | 3,163 | 798, 916, 680 | 234, 614, 122 | 3 |

Zone a leads shard 0 and two of the four shards. Its second loss was the worst in most runs of the new build. [The traces](#traced-in-steps-of-50-ms) suggest why.
Between faults, the longest checkout with 4 shards took 3,929 ms on 0.2.0 and 1,970 now. With 16 it took under 100.

### Do yields cause the slow returns?

Above, every return of over 2 s came in a run with a yield. Full cores count as a wait of 110 ms, which convicts a primary in about 2 s. With a seat away nothing is compared, so that begins at the return.
In one trace two primaries on one zone's cores, at 112 and 115 ms, both gave way to the returning zone, with no drain. Each had counted only its own load there. That zone then got shard 0 too, reached 131 ms, and gave two shards away again.

In a trial, a seat's cores didn't count against it for 20 s after a peer was last silent. It ran beside `5e611dc` at 3,000 a second, with 4 shards on 6 cores and 2 for the generator.

| Zone | Losses | Returns | Yields | Patched: losses | Returns | Yields |
|---|---|---|---|---|---|---|
| Frozen | 5,206, 2,773, 1,021, 1,107 | 10,985, 323, 289, 676 | 0 | 973, 1,058, 991, 849 | 357, 357, 432, 436 | 0 |
| Frozen | 1,032, 890, 945, 2,745 | 380, 307, 393, 5,898 | 0 | 1,275, 1,053, 557, 1,922 | 387, 350, 361, 505 | 0 |
| Cut off | 1,107, 634, 1,606, 597 | 372, 179, 409, 293 | 0 | 827, 604, 709, 1,769 | 538, 187, 147, 723 | 0 |
| Cut off | 1,797, 587, 685, 1,176 | 792, 344, 256, 405 | 1 | 957, 702, 681, 957 | 445, 360, 288, 404 | 0 |
| Killed | 1,044, 626, 920, 973 | 2,199, 350, 438, 610 | 1 | 897, 575, 853, 1,346 | 500, 398, 344, 605 | 0 |
| Killed | 2,346, 1,430, 818, 1,951 | 2,752, 696, 368, 756 | 6 | 759, 1,040, 514, 1,159 | 2,655, 731, 295, 671 | 2 |

So yields are not the whole cause: the two worst returns had none. Their checkouts were due before the return, in a backlog that had not drained, among thousands of 40001s,
which [elsewhere](door.md) were mostly routers' refusals. The first run was 2 s behind before any fault.

The patched build still did better, with one stall of over 2 s against eight. It also keeps a seat on full cores from calling itself slow, which sends its replica reads to the other survivor. That may be the gain, or chance may be.
The product now has [a narrower rule](#traced-in-steps-of-50-ms), under which a primary that is really starved still gives way.

## Traced in steps of 50 ms

`dev bench --trace` [records](../../docs/bench.md#tracing-a-stall) each process's CPU and waits. We read those beside `perf`'s profiles, and a build that logged each connection to PostgreSQL.
In one loss at 3,800 requests a second, both new primaries served by about 300 ms. For the next 200 ms checkouts ended only as fast as they came, and PostgreSQL started over a dozen processes of about 12 ms each.
The longest checkout was nearly always a second attempt, which joins the back of that backlog.

| Found | Change |
|---|---|
| Each moved session asked its last shard for the levels of its serials before its first write. That opened more of the node's own connections, and took a round of the gate. | Any question that was asked since a session's move serves it. |
| Both survivors opened a connection for the change stream as the epoch began. | It outlasts a change of primary. |
| Each consumer and peer that came back read its segment of the change log from the start: 17 ms for each failover of a young cluster, and a segment grows to 16 MB. | A reader starts within 32 kB of its position. |
| Both of zone a's shards went to zone b, though their logs ended alike. It then led three shards on full cores, while zone c's were 30 to 75% busy. Both had seen the same slightly lower load. | Load overrules a shard's order only by a difference of 30% of the cores. The seat with more WAL must still win. |
| A backlog raised the peak of backends, and all three seats then warmed twice as many, also on full cores and during the next failover. | Full cores warm no more than 8. |
| On separate machines, new primaries with distant clients were slow for 2 s, probably for want of backends. | Until the cores are full, one opens as many as its predecessor needed. This has only a simulated test. |
| The thousands of 40001s were routers refusing a slow key or shard, which only its own failover had excused, for 2 s. A refused checkout loses its place and doubles its pause: one took 3.5 s behind a queue of 2.1 s. | Nothing is refused for 5 s after a fifth of the shards get new primaries. |
| Two primaries on one zone's full cores gave way within 20 ms of each other, and aborted their transactions. | Full cores count at once only if the other machine has room for half of this one's load, else in turn, and not for 20 s after a seat's return. A seat that runs late needs none of that. It drains first. |

So zone a's second loss had two shards to move, the longest change log, and the most backends being warmed. We did not isolate these.

**These changes were not timed one by one.** One try ran eight builds, four at a time, at 3,700 requests a second. But the clusters slowed each other, and the host withheld up to 120 core-seconds in a run.
That rate was then past what two zones served, and 29 of 32 sales fell over 10 s behind.

### The changes together

[The record of figures](earlier-figures.md#under-load) has the method and the medians. These are the longest checkouts in ms, for zones a, b and c. Semicolons divide the runs, and none was left out.
The last two rows ran alternately on eight cores of a machine whose other work changed their speed, and lost zone a twice. `fd91fa8` is from before these changes, and before others that made requests cheaper.

| Build | Zone | Two zones served | Losses | Returns |
|---|---|---|---|---|
| 0.2.0 | Frozen | 3,291; 3,937; 4,421 | 2,338, 1,358, 1,426; 1,973, 911, 1,695; 2,979, 1,046, 1,919 | 2,230, 188, 132; 290, 127, 221; 2,632, 210, 776 |
| 0.2.0 | Killed | 3,403; 3,927; 4,123 | 1,988, 1,329, 2,175; 1,988, 1,352, 2,146; 2,322, 1,523, 2,607 | 1,205, 208, 254; 933, 189, 188; 263, 346, 558 |
| `0c2236a` | Frozen | 4,759; 5,253; 5,033 | 1,373, 631, 1,394; 484, 710, 834; 624, 643, 553 | 399, 152, 420; 281, 222, 322; 206, 206, 152 |
| `0c2236a` | Killed | 6,008; 4,901; 5,185 | 1,046, 1,110, 976; 551, 429, 747; 817, 453, 585 | 522, 327, 372; 282, 142, 208; 649, 106, 215 |
| `fd91fa8`, busy machine | Frozen | 4,226; 4,751; 4,712 | 1,926, 611, 9,915, 21,529; 1,144, 2,282, 19,049, 18,311; 901, 2,126, 1,304, 1,355 | 865, 6,772, 20,556, 21,500; 352, 14,064, 21,271, 18,819; 1,207, 3,182, 4,916, 757 |
| `0c2236a`, busy machine | Frozen | 4,233; 5,383; 3,324 | 1,983, 1,422, 976, 835; 1,874, 4,167, 9,187, 3,521; 719, 562, 788, 678 | 524, 627, 1,648, 368; 3,539, 7,844, 8,031, 415; 225, 190, 210, 551 |

### What drains a backlog

A long backlog ends up as buyers of the hottest counter. On full cores each held that row for 13 ms: 9 for the trip to the client and back, through processes that each wait for a core, and 4 for the commit and the next update.
So the row sold about 75 a second, and a sale of 3,400 requests offers it 60. Once the cores are about 90% busy, a backlog hardly drains, however it is scheduled.

Other work changed the speed of these cores too much to compare runs. So one closed loop ran with a zone frozen, and all its nodes switched between variants each second. Each figure is the mean of 10 to 12 turns, in checkouts for each 0.8 s.

| | First run | Second run |
|---|---|---|
| **The product** | 516 | 545 |
| [Only 8 backends on busy cores](stalls-fewer-backends.patch) | 389 | |
| [No more than two thirds of the usual peak on full cores](stalls-lend-less.patch) | 573 | 556, together with the next |
| One waiter for a hot row in PostgreSQL, not four | 568 | 509, 527, 544 and 560, in four copies |
| Two waiters | 536 | |
| Slices of 0.4 ms from the kernel for nodes and routers | 496 | |

The four copies show the noise, and only the loss of the second row is clearly beyond it. The third may gain a little. It was left out since transactions that wait for each other could use up its limit.

Earlier trials found that `nice` for PostgreSQL changes nothing. This machine's kernel groups processes by session, and each of PostgreSQL's starts its own, so here it can't.

Detection was left as it is, since no half hour of quiet cores was at hand to count false alarms.

## A new primary's first writes

We read each backend's CPU clock around each transaction, and logged each long wait in the routers. After a new primary began to serve, almost no checkout ended for another 200 to 300 ms.

| Found | Change |
|---|---|
| A warm backend's first write cost 6.9 ms, its second 1.8, and later ones 1.1. A backlog took about 25 such backends at once. Entries of the global index waited 150 to 220 ms behind them, while their transactions held the hot rows of every shard. | A ramp: writers get two backends for each core, and one more for each core every 40 ms. |
| `EXPLAIN (GENERIC_PLAN)` failed at its Bind for want of values. So a statement with parameters had only ever been parsed. The test had none. | It goes in the simple protocol. |
| The calls that keep sequences level cost 5 to 7 ms when cold, on each of the node's own connections. | Those and the backends rehearse them. With the last row, a first write fell from 7.5 to 4.7 ms, in about 1,000 of each. |
| On separate machines, full cores made clients look distant. One machine then opened 50 backends a second for 8 s, which kept it full. | On full cores a primary opens one at a time, and rests four times as long. In the scheduler's simulation that is 10 openings in 3 s, against 150. |

These are the longest checkouts in ms, of frozen zones with 4 shards on 6 cores, at 2,400 requests a second. Semicolons divide the runs, and none was left out.
First the variants took turns within each sale, one fault each, before the rehearsals were mended:

| | Faults | Median |
|---|---|---|
| None of these | 550, 353, 747, 686; 402, 420, 1,051, 500; 456, 560, 656, 461 | 525 |
| **The ramp** | 322, 754, 495, 596; 408, 651, 437, 453; 647, 574, 346, 439 | 474 |
| [A retry after 40001, and a moved session, keep their age](stalls-keep-age.patch) | 703, 318, 553, 582; 631, 292, 423, 1,283; 1,019, 395, 768, 380 | 567 |
| [A transaction waits for its index entry before it takes more locks](stalls-entries-first.patch) | 692, 568, 285, 1,156; 565, 895, 413, 918; 472, 738, 383, 439 | 566 |

An age can't help a retry that queues in the application's pool, or one that found its seat taken. Then whole sales took turns, while a test suite disturbed the machine, most in the third round:

| | Faults | Median |
|---|---|---|
| Neither | 493, 612, 513, 452, 710, 491; 850, 297, 337, 857, 525, 693; 1,192, 767, 2,334, 1,556, 2,781, 11,541; 615, 520, 789, 779, 416, 1,021; 754, 410, 512, 875, 525, 620 | 656 |
| The rehearsals | 485, 409, 393, 368, 499, 780; 1,168, 442, 1,038, 1,405, 636, 1,157; 1,240, 1,087, 741, 720, 1,608, 6,351 | 760 |
| **The rehearsals and the ramp** | 528, 460, 561, 766, 352, 448; 363, 499, 667, 485, 280, 489; 2,195, 719, 1,025, 2,319, 896, 1,423; 925, 869, 569, 617, 1,362, 672; 859, 603, 449, 1,174, 520, 568 | 610 |

So neither gain is clearly beyond the noise, and the rehearsals are kept for their CPU. A trial of each variant on a machine of its own gave nothing: the host withheld 440 to 1,100 core-seconds a run, and no sale ended in the time allowed.

With [gifts](gifts.md) too, `2482afe` then ran once beside 0.2.0 on an idle machine, each at 60% of what it served with two zones. Each cell has zones a, b and c.

| | Shards | Two zones served | Frozen | Cut off | Killed |
|---|---|---|---|---|---|
| 0.2.0 | 4 | 3,224 to 3,715 | 1,711, 1,494, 1,184 | 3,290, 916, 2,780 | 1,419, 964, 2,050 |
| Now | 4 | 5,223 to 5,587 | 559, 595, 486 | 772, 489, 318 | 471, 530, 611 |
| 0.2.0 | 16 | 4,250 to 4,685 | 1,490, 1,525, 1,223 | | 1,105, 848, 2,216 |
| Now | 16 | 5,563 to 5,930 | 597, 500, 799 | | 867, 552, 502 |

**Wrong guesses about the floor,** which was left as it is:

- That streaming the current segment again costs 30 to 100 ms. It mostly took 4 to 7, and once 19. The rest is the start of processes: 6 to 27 ms for a walreceiver, and 6 to 42 for the gate's session.
- That a killed zone could be known sooner. Seats already act on a closed link at once. But `dev kill` first freezes its targets, and their links closed only after 270 ms.

The slowest detections had one replica suspect the primary about 120 ms after the other, probably since a tick that is 5 ms late excuses two. Changing that needs a long count of false alarms, which was not made.

## What did not help

- [Replaying open transactions](replay.md).
- Letting a retry keep its place by its key. [What follows the vote](after-the-vote.md) has that, and a later timeline.
- Keeping a quarter of a key's places for transactions that open differently, so that seats would not queue behind the counter. Frozen
  zones stalled for 321 to 428 ms with it and 291 to 523 ms without, so it was dropped.
- Pacing a copy by the primary's spare CPU, and writing it out as it comes, made no difference that we could see with a machine for each seat: a p99
  of 38 ms without, and 82 and 62 ms with, on a noisy host. It is meant for disks and cores that seats share.

## What is left

- With few cores, the backlog drains little faster than requests arrive.
- Where seats share a disk, the old primary's replay after a switchover can hold up the others' commits for a second.
- One of five loads of 10 GB, before `backend_flush_after` was set, ended in 40001 because the shard had no primary. Its logs were not kept.
- The rejoining p99 is measured over about 2 s, so it is the worst 20 ms: the moment when a zone's processes wake or start, and its clients
  open 512 connections, on the survivors' machine.
