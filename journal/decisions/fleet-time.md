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
