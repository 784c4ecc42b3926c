# Where the main job's time goes, on 256 shards

**The question that only many machines can answer:** when a zone is lost under a sale on 256 shards, which phase takes the time, and why are the last shards last? And which resource is full at the highest rate?
One machine has no slow hosts, no 85 failovers at once and no thin links, and [the last full fleet](full-size.md#8-beside-020-on-the-same-machines) never timed a loss. Eight small machines rehearse the scripts first.

## Method

One run of 6e0b1fb2, on 250 virtual machines of shared hosts: 144 of 8 cores for nodes, 66 of 4 for routers, and 40 of 8 for applications, each with a door and pools of 768. There was no control plane.
The shards held little data. Traffic went through a tunnel on the machines' own cores, with a round trip of 2 ms at best. The limit on locked memory could not be raised there.

The ordinary client offered 300,000 requests a second for 80 s, with a global index and every change stream. At 24 s, zone a's processes were stopped for 12 s, all within 7 ms. At 53 s, zone b was cut off for 11 s.
A second sale rose to 800,000 in 36 s, with no fault. **Both passed every check.**

Each machine read `/proc/stat` and its processes' `/debug/waits` four times a second, and their CPU every 2 s. Phases come from the nodes' logs, with clocks compared against one router's.
The sale's JSON was too large to be fetched, and the routers' logs were cut too short. So the waits below are of the whole sale, and the moment at which routers learn of a primary is missing.

## The table

| How long | Measured | The limit | How that was counted |
|---|---|---|---|
| Longest checkout | **45.8 s**, of which 6.7 s in the database. 3,570 of 3.8 million were given up | About 0.1 s | 50 ms of silence, 13 ms to promote, and 16 round trips of 2 ms: the vote, an acknowledgement, the news, and a whole checkout again |
| Highest rate | About 440,000 a second: 40 times what the slowest load machine served | About 3 million | The routers' 227 cores that were not withheld, at 74 µs: 1.6 exchanges a request, each with two pairs of messages at 23 µs |

| **Phases,** in ms since zone a froze | Half | 90% | Last |
|---|---|---|---|
| Both replicas suspect, of 84 shards | 196 | 443 | 957 |
| Elected | 228 | 527 | 1,022 |
| The winner serves | 429 | 979 | 3,563 |
| The door has left the zone, of 39 | 501 | 518 | 750 |
| The backlog is gone | Not before the sale ended | | |
| Elected, when zone b was cut off; since the first suspicion | 263 | 790 | 7,358 |
| A handover for slowness, from its start; of 238 | 338 | 782 | 2,567 |
| Its old primary follows again | 1,553 | 7,772 | 48,211 |

| **Single requests,** in ms | Typical | Slowest 1% |
|---|---|---|
| Checkouts | 1,439 | 22,044 |
| Reads on primaries, which share the checkouts' pool | 1,210 | 20,214 |
| Reads on replicas | 43 | 509 |

| **Surviving machines,** % of their cores in the first 2 s | Computing | In the kernel, mostly sending and waking | Withheld by the host | Waiting for a disk | Idle |
|---|---|---|---|---|---|
| Nodes' | 22 | 27 | 16 | 2 | 32 |
| Routers' | 34 | 34 | 12 | 0 | 20 |
| Applications' | 9 | 15 | 14 | 0 | 62 |

| **What requests waited for:** how many at a time | Before the fault | First 2 s | Next 10 s | At the highest rate |
|---|---|---|---|---|
| Sent by a router and unanswered | 11,159 | 24,325 | 25,111 | 28,723 |
| Of those, between router and node, or sent to the lost zone | 59% | 70% | 45% | 55% |
| At the gate | 25% | 14% | 23% | 15% |
| For a backend | 2% | 3% | 15% | 14% |
| Gathering with other reads | 6% | 4% | 7% | 5% |
| In PostgreSQL, locks included | 6% | 5% | 7% | 6% |
| Besides those, for a primary | About 100 | About 1,000 | About 1,900 | About 400 |

| **Why the last were last** | |
|---|---|
| The last tenth of the promotions | A slower machine. The worse of their two seats had 50% withheld, against 20% in the quicker half. It was nearly always the voter |
| The last one, at 3.6 s | A fault on a fault. Its primary had just given way, had diverged, and took a whole copy before it could acknowledge |
| The one before, at 2.6 s | Waiting for another. Its winner suspected at 136 ms, and the voter, 72% withheld, at 957. The voter then took 1.5 s to follow |
| The longest checkouts | Waiting for others, in the applications' pools. Those were full 250 ms after the fault. The slowest load machine was 15,000 requests behind even before it |

## What it says

**The machines mostly waited.** The median one for nodes was half busy at every rate from 300,000 up. A request that holds a connection crosses the network many times, and under load a crossing took about 15 ms, since each wake-up waits for the host.
The primaries' pools had 30,720 connections, and were full. So the rate is the pools over the time of the waits in series, and less CPU alone won't raise it.

In order of what they would give:

1. **Fewer waits in series.** Under 7% of a request's time is PostgreSQL's. The rest is crossings: door to router, router to node, the gate's round, and the index entry's shard with its own gate.
2. **No shard may fill the pools.** Five seats of 768 held up to 59% of all waiting in nodes. Most were replicas on starved machines, with 400 to 600 reads queued, or primaries whose only partner was one.
3. **Take the voter off the path.** From election to serving took 169 ms at the median, where one machine shows 13. The winner waits until its voter has followed it.
4. **Share the verdict.** Each shard waits for its slower seat's own timer, and every door waited out its allowance for a busy router.
5. **Fewer handovers.** There were 238 in 145 s of selling. Then 215 leads went home while the fleet was idle, and gave way again under the next sale. With a zone down, some successors lacked the last few hundred bytes, and the old primary won again after 2 s.

Before the fault, the nodes' machines spent 1,830 µs on a request: 540 in nodes, 410 in clients' backends, 300 in PostgreSQL's other processes, 200 in the tunnel, and the rest in the kernel's threads, hosts and the sampling, which were not told apart.
Each wrote 16 MB a second to its disk.

**Wrong guesses.** That 300,000 would be 60% of two zones: it is over what they serve, so this run shows an overload and not only a failover. And that the set-up would fail again: it took 40 s.

**The rehearsal found another case.** With 6 shards behind three routers of one core, a frozen zone cost 6.9 s. The two routers that were left starved, and for 3 s kept ending their links to healthy nodes as silent.

## After the shared verdict, the asynchronous index and reads that leave a slow replica

**The question:** do those changes hold on hosts that withhold CPU? A verdict after 50 ms of silence may raise false alarms where a round trip takes 15 ms, and one machine can't show that.
And what is the stall at a rate that two zones do serve? The same shape of fleet runs one sale at 150,000 a second and one at 300,000.

One run of 2fef887e, by the same method. Both sales passed every check, and no checkout was given up.
**These hosts were quieter:** they withheld 7% of the nodes' CPU, not 17%, and over 30% from 6 machines, not 25. So part of the gain is theirs, and this run can't say how much.

| | 150,000 a second | 300,000 | 300,000 before | The limit |
|---|---|---|---|---|
| Longest checkout when zone a froze | 2.7 s | 6.2 s | 45.8 s, in the whole sale | About 0.1 s |
| When zone b was cut off | 4.6 s | Not run | | |
| Before any fault | 3.1 s | 2.3 s | | |
| Checkouts: typical; slowest 1%, ms | 79; 1,638 | 180; 1,439 | 1,439; 22,044 | |
| Reads on primaries | 26; 974 | 56; 893 | 1,210; 20,214 | |
| Reads on replicas | 13; 466 | 29; 188 | 43; 509 | |

| **Phases:** half; 90%; last, in ms since zone a froze | 150,000 a second | 300,000 | 300,000 before |
|---|---|---|---|
| Elected | 277; 328; 379 | 178; 235; 271 | 228; 527; 1,022 |
| The winner serves | 347; 418; 534 | 235; 325; 362 | 429; 979; 3,563 |
| Each router knows | 417; 544; 771 | 305; 414; 641 | |
| The door has left the zone | 251; 501; 508 | 508; 1,253; 1,259 | 501; 518; 750 |
| The median request is back under 100 ms | About 1,000 | About 4,500 | Never |

| **In the first 2 s,** at 300,000, % | Computing | In the kernel | Withheld | Waiting for a disk | Idle |
|---|---|---|---|---|---|
| Nodes' machines | 25 | 28 | 5 | 1 | 40 |
| Routers' | 37 | 34 | 8 | 0 | 21 |
| Applications' | 10 | 15 | 7 | 0 | 68 |

Routers then had 22,645 requests unanswered: 62% between router and node or sent to the lost zone, 29% at the gate, 3% for a backend, 4% gathering and 3% in PostgreSQL. Only 187 waited for a primary.

| **Why the last were last** | |
|---|---|
| The last tenth of the promotions | A slower machine at 150,000: 37% withheld, against 6%. The tail is now only 40 to 120 ms |
| The longest checkouts at 300,000 | A second fault: their shards' primaries changed again, 4 to 7 s into the loss, when four gave way for slowness. Their retries then waited for the pool |
| The longest when zone b was cut off | A door took 3.1 s to give its session's block up. Why is not known |
| Those before any fault | Waiting for our own moves. See below |

**What stands in the way.**

1. **The failover is no longer the stall.** Every shard served again after 0.4 to 0.5 s. But doors took up to 1.3 s, the pools filled meanwhile, and they drain slowly because each request's crossings still take as long as before.
2. **The verdict came after 150 to 250 ms,** not the 60 of one machine. Routers' patience had grown to as much as 110 ms. They raised 10 false alarms between them, and no election before a fault came from one.
3. **Moves off slow machines stalled their shards for seconds, with no fault.** In 14 s there were 55. The median one took 2.5 s to find its moment, and held writes for up to 2 s again and again: 1,094 requests were waiting for a primary on average.
   Probably each hold that fails leaves a backlog that the next must outlast. Such a move now holds once for 80 ms and once for 300, and then waits 10 s. That has not run on a fleet.
4. **Some read-backs went unanswered for over 10 s:** 46 and 259 attempts, of 1.7 and 2.3 million. No other kind did, and a tenth of them are lookups by the asynchronous index. The cause is not known.

The shorter holds, on the uneven rig at 1,400 a second. These are the medians and ranges of 12 runs each, alternately, four at a time:

| Longest checkout, ms | Holds of up to 2 s | Of 0.3 s |
|---|---|---|
| While a machine is slow | 1,007 (288-1,517) | 568 (240-2,855) |
| When a zone is then cut off | 961 (449-2,176) | 779 (584-2,905) |
| When it returns | 579 (331-728) | 1,205 (286-2,112) |

The returns are worse, but the machine was not quiet. In two of the three rounds of short holds its own host withheld over 330 s, against 74 to 195 s for the long ones. In the third, with 3 s withheld, returns took 286 to 545 ms. So the gain is likely, and not proven.
