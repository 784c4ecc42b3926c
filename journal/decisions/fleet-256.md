# The peak on 256 shards

**The questions that only many machines can answer.** What is the highest rate that 256 shards keep up with through a zone's loss, with no control plane, and how long is its stall? Which resource is full above it?
[64 shards](fleet-64.md) kept up with 150,000 requests a second, and what they showed has been mended. They can't show 85 failovers at once, routers with 768 links each, or whether the rate grows with the shards.

The [last full fleet's](fleet-time.md) surviving routers were 80% busy at 300,000, so this one has 60 of 8 cores, not 66 of 4. The rest is the same: 144 machines for nodes and 40 for applications. Eight small machines rehearse the scripts first.

## Method

One fleet ran 456012ec for 13 minutes, by [the method of the last](fleet-time.md#method). A zone's nodes and routers were all stopped at one moment, for 8 s. A bare round trip took 3 ms at best.
The hosts withheld 15% of the CPU, and over 40% from about ten of the nodes' machines and three of the applications'. **All four sales passed every check.** Of 42.8 million requests, none was given up, and no commit was in doubt.

| Requests a second | 150,000 | 300,000 | 450,000 | Rising to 900,000 |
|---|---|---|---|---|
| Served | All | All. It fell to 265,000 and to 160,000 in the second of each loss | 99% | Within 5% up to 570,000, and 632,000 at most |
| Longest checkout before any fault, s | 0.9 | 2.1 | 12.4 | 18.4 |
| In each of two losses | 2.5; 4.4 | 6.2; 10.1 | Not lost | Not lost |
| After each return | 0.7; 0.8 | **12.8**; 6.9 | | |
| Checkouts: median and p99, ms | 61; 392 | 139; 2,420 | 122; 5,755 | 428; 9,268 |
| Reads on primaries | 17; 145 | 41; 1,787 | 33; 5,511 | 254; 9,268 |
| Reads on replicas | 13; 428 | 23; 447 | 22; 133 | 27; 188 |
| The longest lookup, s | 6.4 | 11.1 | 7.2 | 8.3 |

**My script failed at 450,000.** It began that sale's samplers while the last sale still served its clock, so they stopped the zone for no time, a minute early. That sale was falling behind with no fault, so I did not repeat it.
At 300,000 the second loss came before the first one's slowest shard had caught up.

No gain in the stall shows beside the last fleet's 2.7, 4.6 and 6.2 s, but its hosts withheld half as much. On hosts like these, the build before that took 45.8 s at 300,000.

## Where the time goes

| **Phases** of the four losses, in ms since the zone froze | Half | 90% | Last | The last fleet's last | The limit |
|---|---|---|---|---|---|
| The door has left the zone | 78-102 | 89-122 | 109-145 | 508; 1,259 | 55 |
| Elected, of 83 to 127 shards | 109-132 | 165-217 | 244-429 | 379; 271 | 60 |
| The winner serves | 198-227 | 340-543 | 563-708 | 534; 362 | 90 |
| Each router knows | 225-264 | 355-549 | 608-758 | 771; 641 | 95 |

| **Surviving machines** in the first 2 s at 300,000, % of their cores | Computing | In the kernel | Withheld | Waiting for a disk | Idle |
|---|---|---|---|---|---|
| Nodes' | 27 | 30 | 15 | 1 | 27 |
| Routers' | 18 | 24 | 13 | 0 | 46 |
| Applications' | 10 | 18 | 14 | 0 | 58 |

| **How many requests were waiting** | 300,000, before the fault | Its first 2 s | 4 to 8 s after the return | At the highest rate |
|---|---|---|---|---|
| Sent by a router and unanswered | 5,680 | 16,836 | 13,937 | 26,262 |
| Between router and node | 57% | 48% | 35% | 55% |
| At the gate, for a probe or for a reply hold | 25% | 21% | **51%** | 12% |
| For a backend | 2% | 17% | 2% | 18% |
| Gathering with other reads | 8% | 9% | 7% | 5% |
| In PostgreSQL | 6% | 5% | 4% | 7% |

| **Why the last were last** | |
|---|---|
| 2.5 s at 150,000 | The new primary's only partner had 63% withheld. The shard served after 0.54 s, and 500 requests then waited for its backends |
| 4.4 s | Its two survivors had 30 and 45% withheld, and the winner's machine was under 15% idle. No other shard passed 2.8 s |
| 6.2 and 12.8 s at 300,000 | One shard, whose winner had 60% withheld and two of the hottest rows. At the vote its rival had been as starved. It kept the lead for 30 s, since a move for that reason needs all three seats, and the third took 9 s to rewind |
| 10.1 s, and 12.4 at 450,000 | One application's machine, with 53% withheld. Its requests waited 3 to 6 s for its own pool at each attempt. At 450,000 the others' longest took 5.2 s, but for one of 10.6 |
| The gate after the return | Lookups. See below |

## What was found

**A few lookups held back every shard's commits.** A seat that has rewound knows of no [calm](replica-order.md) before that. One slow shard makes every lookup's watermark seconds old, so replicas that had just returned failed the test.
The lookup then asked all 256 primaries under reply holds, which the slowest broke, again and again for up to 10 s. There were 159 such attempts. Meanwhile the fleet's median request rose from about 35 ms to between 50 and 85.
[Such a read now holds nothing back](replica-order.md#primaries-in-the-place-of-replicas). That has not run on a fleet.

## What stands in the way

**The resource that is full is the applications' pools.** At the highest rate 26,800 of their 30,720 connections to primaries were waiting for nodes, while replica reads still took 27 ms.
The nodes' machines were 31% idle, and the routers' 50%. At 1,080,000, those pools allow a request on a primary 57 ms, and here it took about 100. Most of that is crossings of these hosts, and the queues of the slowest shards.

| Cores at the highest rate, 610,000 a second | Busy | µs a request | Needed for 1,080,000 with a zone down, at 70% busy |
|---|---|---|---|
| Nodes' machines, of 1,152 | 670, of which nodes 195 and PostgreSQL 260 | 1,100 | 1,800 |
| Routers' machines, of 480 | 190, of which routers 94 | 310 | 700: the customer's 30 routers with 24 cores each, or 90 of these |
| Doors | 46 | 76 | 120 |

The last column is an estimate. It takes the cost of a request to stay the same, and two zones to need 0.71 of three zones' CPU for nodes, as they did at 300,000. It also needs cores that are not withheld: every stall over 1 s that was traced was on a starved machine.

**My wrong guess** was that routers would be the first limit. With twice the cores they were half idle, and the rate rose by only a sixth.
