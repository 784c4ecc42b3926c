# What is left of the stall on 64 shards

**The questions that only many machines can answer.** On [256 shards](fleet-time.md) every shard served again 0.4 s after a zone's loss, yet checkouts waited for 3 to 6 s, and some read-backs for over 10.
One machine shows neither, since it has no slow hosts and no tunnel. So: which requests wait longest, and for what? Do the shorter holds keep moves off slow machines from stalling a sale with no fault?
And do the later changes to doors, routers and nodes hold there? A quarter of the full fleet should show all three. Eight small machines rehearse the scripts first.

**A further question.** A read on a replica takes 7 ms there when idle, and 17 at half load. Is that the network, or our own waiting for batches and threads? Only real hosts wake so slowly. 16 shards on 18 machines, with the same load on each, can tell.

## Method

It is [that of 256 shards](fleet-time.md#method), with 36 machines of 8 cores for nodes, 18 of 4 for routers, and 10 of 8 for applications. A zone's processes were all stopped at one moment, for 5 to 12 s.
The client also printed its slowest requests, with their attempts. Three fleets ran, each on other hosts, so only figures of one fleet compare. **All 12 sales passed every check,** and no checkout was given up or in doubt.

## Old and new on the same hosts

The hosts withheld 16 to 22% of the nodes' CPU, and up to 28% of the others'. The builds took turns, each on fresh data.

| ms | `5d5f9f6d` | `1689ee09` |
|---|---|---|
| 60,000 a second: the longest checkout in each of four losses | 1,988; 5,413; 2,189; 1,456 | 1,187; 1,361; 1,126; 3,427 |
| The longest before any fault, in each of two sales | 1,025; 1,230 | 1,558; 650 |
| Checkouts: median and p99 | 98 and 1,159; 112 and 605 | 98 and 509; 82 and 487 |
| Reads on primaries | 36 and 330; 45 and 233 | 27 and 172; 25 and 180 |
| Reads on replicas | 21 and 165; 28 and 180 | 21 and **447**; 17 and **447** |
| The longest read-back | 9,013; 4,223 | 1,157; 3,203 |
| 100,000 a second, which these hosts did not bear even with no fault: one loss | 9,901 | 5,086 |

Replica reads are worse since they now [give way to the backlog](backlog.md#replica-reads-give-way). The 3,427 is a bug that is described below. On quieter hosts, which withheld 5 to 8%, `2866b283` stalled
for 759 and 1,166 ms at 75,000 a second, and for 1,607 at 120,000. It kept up with about 150,000.

## Where the time goes

These are the new build's four losses at 60,000 a second.

| **Phases,** in ms since the zone froze | Half | 90% | Last | The limit |
|---|---|---|---|---|
| The door has left the zone | 89-100 | 98-163 | 98-163 | 55: the silence, and a round trip |
| Elected | 93-116 | 122-177 | 129-446 | 60 |
| The winner serves | 175-211 | 277-430 | 296-564 | 90: a promotion, and four round trips |
| The longest checkout | | | 1,126-1,361 | 140, with a whole checkout again |

| **How many requests were waiting,** in two sales | Before the fault | First 2 s | The old build's first 2 s |
|---|---|---|---|
| Sent by a router and unanswered | 949; 975 | 1,750; 2,016 | 3,106; 4,140 |
| Between router and node | 57%; 57% | 54%; 53% | 40%; 45% |
| At the gate, or for a probe | 25%; 27% | 32%; 30% | 37%; 35% |
| For a backend | 4%; 2% | 2%; 4% | 11%; 7% |
| Gathering with other reads | 8%; 7% | 7%; 8% | 7%; 8% |
| In PostgreSQL | 6%; 5% | 5%; 4% | 4%; 4% |

Before the fault, nodes' machines spent 17% of their cores computing and 25% in the kernel, and were 36% idle. Routers' spent 17 and 28, and were 39% idle. A bare round trip, as the kernel timed a TCP handshake,
took 3.7 ms at the median and 22 to 29 at the p99.

| **Why the last were last** | |
|---|---|
| The longest checkouts of a loss | Two attempts of 0.4 to 0.7 s each. The first ends with the outage, and the second is as slow as the slowest with no fault |
| Those seconds after a loss | Both of the shard's survivors were on starved machines, or its primary's host began to withhold 60% while the zone was down. That once cost 6.6 s |
| Those near the top rate | The hottest counters. Each buyer holds its row for a trip to the application and back, about 30 ms there, and their queues then fill the pools |

## What was found

1. **Lookups asked every primary after any failover.** That was the wait of over 10 s, and [is mended](replica-order.md#calm-outlasts-a-failover). At the top rate the longest read-back fell from 15 s to 1.1, on other hosts.
2. **Three quarters of the time inside nodes was the gate's.** [Most reads now skip it](settled-reads.md). What waits there and for probes has halved, but their sum is still the largest part.
3. **A router whose host withheld 65% kept its sessions** for 1.5 s, and stalled every shard. Doors now [weigh routers by their round trips](door-packets.md).
4. **A zone was lost during a handover to it.** The old primary waited its whole 2 s for that seat to take the last WAL. With about 30 handovers in a sale of 36 s, that is no rare chance. It now turns to the third seat
   on the verdict, or after 350 ms. On one machine, with no verdict, the next primary came after 411 to 444 ms in four runs, against 2,082 in one. This has not run on a fleet.
5. **Moves off slow machines no longer hold writes for seconds,** but they are many, and each stalls its shard for some tenths of a second.

## Our own waits are not the cause

On 16 shards, each kind of waiting was turned off in turn for 4 s, within one sale. A bare round trip took 1.7 to 2.4 ms.

| Median checkout; read on a replica, ms | 20,000 a second | 32,000 |
|---|---|---|
| As built | 30.9; 7.7 | 46.6; 10.9 |
| Routers' reads don't linger | 31.4; 7.5 | 44.3; 9.6 |
| The gate doesn't gather | 27.6; 7.2 | 40.3; 11.6 |
| Nodes' reads don't gather | 30.8; 8.0 | 41.5; 11.3 |
| Three threads for each core in use | 29.1; 7.5 | 39.5; 10.5 |
| All four | 29.2; 7.1 | 38.4; 9.6 |

All together gain 5 to 18%, for up to 15% more packets, and each row rests on about three turns. So they stay. **My guess** was that a batch's patience, which grows with its round trip, doubled each crossing.

## What stands in the way

The stall is about eight times its limit, and 1,080,000 on 256 shards would be 270,000 here. The median machine is a third idle, so no resource is full but the hottest rows. A checkout is a dozen crossings in series,
each of which wakes several virtual cores. With no fault, the slowest take 0.5 to 1 s on these hosts, and no failover can be quicker than that. A target of 1 s needs machines with cores of their own, or checkouts with fewer round trips.
