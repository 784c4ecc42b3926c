# Past capacity: refuse slowly, and serve the recent first

## Problem

At 2 and at 10 times its capacity a cluster should sell 80% of that, and have its usual latency 5 s after the load falls. A sale whose hottest row was full [fell behind for good](backlog.md#what-stops-each-target).

**The on-sale's total does not collapse.** Its pool is fixed, so the cluster never sees more than that many requests, whatever the rate. On 2 shards and 3 busy cores, in one run each:

| Checkouts a second | Few clients | 2 times, pool of 256 | 10 times | 2 times, pool of 2,000 | 10 times |
|---|---|---|---|---|---|
| The mixed sale | 482 | 507 | 654 | 591 | 599 |
| One row | 322 | 316 | 361 | | 318 |

That client never leaves its pool's queue, and retries for 15 s. So its own backlog outlasts the load by arithmetic, and no server can give it the 5 s.
The collapses need more connections than the cluster can serve in a few seconds. `zoneproof dev bench --only surges` has those, and gives up on its pool after a second.

## Where the time went

| Case | Measured | Cause |
|---|---|---|
| One row, 4,000 connections | 2 to 14% of its rate at 10 times | The node refused at once what would miss its deadline. Each such connection came straight back, and those tries took the cores that the row's holder needed |
| A hot row on the second shard | 25 to 46%. Parts stayed prepared for 9.5 s | [Searches for deadlocks](../bugs/deadlock-searches-hold-up-prepared-parts.md). Then 160 waiters in PostgreSQL, with no deadline, at a row that changed hands 3 to 6 times a second |
| Any long queue | Everybody was let in at their deadline | Oldest first |
| The sale's hottest row, of 10 events on 4 shards | 170 a second alone, 65 in a closed loop, and 20 once the others filled the cores | Of a 19 ms turn, 14 or 15 were the trip to the client and back, and 4 the commit and the next update. Some 14 threads were waiting for 3 cores |

The least that a turn can take is that trip on idle cores, about 2 ms here.

## Options

Each had 3 shards on 3 cores of a quiet AMD EPYC machine, and 4,000 connections. These are single runs, with one core for the client and the delay proxy, which lowers them all.

| One row: % of its rate, and seconds until latency is usual | 2 times | 10 times |
|---|---|---|
| At once, if it would wait 9 s (as it was; two runs) | 47, 49; over 7 | 2, 4; 2.6, 1.8 |
| At once, if it would wait 1.5 s | 8; 2.6 | 2; 2.1 |
| Never at once, and the oldest after 1 s (two runs) | 70, 72; 1.8, 1.5 | 46, 43; 2.8, 3.1 |
| After 2 s (two runs) | 66, 74; 4.3, 4.7 | 51, 58; 5.6, 4.7 |
| After 3 s (two runs) | 59, 73; over 7, 6.7 | 63, 65; over 7 |

**An early refusal is not cheap.** A full pool makes one try for each connection and wait, and a try is three round trips. So a short wait costs sales, and a long one costs the recovery.
We took the two apart. Once somebody has waited 2 s in a queue that moved, whoever has waited 1 s is *set aside*: served only when nobody else can be, and refused at two thirds of its patience.
A queue with shorter waits is served as before, which covers a failover's backlog at 60% load. A request with under 2 s of patience, which a router gives to spare a pool, is still refused at once.

[A fleet](fleet-0.4.1.md#what-was-found) then showed backlogs of 2 to 3 s after a zone's loss, so the 2 s became 4. The figures below are with 2.

## Result

    zoneproof dev bench --only surges --cores 3 --clients 4000 --duration 4s --repeats 1 --binary BUILD

The builds ran alternately, three times each, with two cores for the client. "Usual" is under 0.5 s, and 7 means that the run ended first.

| | | % served, `e95009e2` | After | Usual after, s | After |
|---|---|---|---|---|---|
| Keyed checkouts | 2 times | 69, 80, 74 | 92, 79, 98 | 5.6, 6.8, 2.8 | 2.0, 3.9, 2.5 |
| | 10 | 81, 70, 91 | 112, 75, 96 | 2.7, 4.2, 4.5 | 3.4, 3.4, 4.6 |
| One row | 2 | 50, 74, 62 | 76, 81, 79 | 7, 7, 7 | 0.9, 3.9, 2.1 |
| | 10 | 11, 6, 14 | 94, 69, 72 | 2.3, 2.2, 2.0 | 3.2, 6.3, 5.8 |
| Across shards, a quarter on one row | 2 | 81, 103, 107 | 129, 131, 144 | 7, 7, 7 | 2.6, 3.7, 2.1 |
| | 10 | 46, 25, 27 | 114, 100, 124 | 7, 7, 7 | 7, 7, 7 |
| Half are reads of all shards | 2 | 75, 90, 90 | 85, 69, 75 | 7, 7, 6.6 | 5.7, 5.8, 7 |
| | 10 | 86, 84, 110 | 130, 84, 80 | 7, 7, 7 | 5.8, 6.5, 7 |

The later build has other changes too, to threads and to routers' shares, so the keyed rows' gain need not be this one's. Its first four rows also had the patch below, which they never reach.
Across shards the capacity is the hot row's, so the other buyers can exceed it. Those two rows were taken before [a small crowd's refusal](../bugs/deadlock-searches-hold-up-prepared-parts.md#a-failed-attempt) was undone.

**Cost.** Of a crowd of over 32 that waits for 2 to 9 s, all were served in order. Now, while others keep coming, some wait 1 s and some get 40001 after 6. The longest keyed try rose from under 4 s to 6.4.

## What failed

- **Holding back commits across shards while their ends are behind** ([patch](past-capacity-finishing.patch), on 3d1b9f84 or soon after). With 2,000 Python clients, parts stayed prepared for 0.5 s in place of 1.8, and the hot row sold 7 a second for 4.
  In the test of reads across shards, 43 statements were late for 486, and 5,083 requests were served for 3,183. Those are single runs on busy cores. Three quiet ones of the surges showed no gain: 152, 135 and 125% at 2 times, and 140, 105 and 107% at 10.
  It can also starve one shard's own buyers while another's keep joining. It is the first thing to try again.
- **A pause of 2 s before a row's 40001,** in the router, left the row at 6 a second, and served 88 and 99% in place of 102 and 132. The other buyers took the cores that it freed.
- We expected the fixed pool's sale to collapse, and early refusals to be the cure. Neither was so.

## What stands in the way

- **A hot row sells less while anything else fills the cores,** since its holder's trip waits for a core six times. A sale that offers it more than that falls behind until the load drops. Only spare cores, or checkouts in one exchange, change this.
  The same explains why a row under quick retries [sold 11 a second for 39](../bugs/hot-row-under-other-keys.md): it had the 39 only while all other checkouts starved. It sold 8 in one more run, beside 1,330 others, so the bound on its queue stays.
- One row stays at 70 to 80%, with some 670 refusals a second beside it. Those who are set aside also keep their connections for up to 6 s, which bounds the recovery from 10 times.
- On starved cores [a statement can still outlast 10 s](../bugs/reads-across-shards-outlast-ten-seconds.md).
- With 1,500 waiting clients, a fifth of a router's CPU went to looking for those that had left.

## With the 4 s, beside 0.4.0

`57139538` and 0.4.0 took turns three times on a calm machine, with the command above.

| | | % served, 0.4.0 | After | Usual after, s | After |
|---|---|---|---|---|---|
| Keyed checkouts | 2 times | 69, 73, 76 | 104, 85, 106 | 3.6, 2.9, 3.4 | 3.2, 4.0, 3.1 |
| | 10 | 110, 100, 100 | 125, 92, 125 | 2.4, 2.0, 2.2 | 2.0, 3.0, 2.0 |
| One row | 2 | 53, 72, 59 | 87, 88, 80 | 7, 7, 7 | 3.5, 4.9, 3.4 |
| | 10 | 16, 20, 16 | 93, 83, 82 | 2.1, 2.3, 2.2 | 3.1, 3.0, 3.1 |

So both targets hold for these two loads. The other two were not run again.

Beside them ran `--only slow-shard` and `--only hot-key`, on 4 cores for 4 s. The others' p99 was 678 to 962 ms beside the slow shard, against 0.4.0's 813 to 1,507, and 1,080 to 1,209 beside the hot row, against 1,199 to 1,329.
So [the pools' rules](pools.md) cost nothing there, but **neither build spares the others.**
