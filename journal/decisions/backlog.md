# The backlog: nobody waits it out twice

## Problem

At 60% load a lost zone's outage is 120 ms, and its longest checkout [took 507](figures-0.4.0.md). We marked each step of each checkout in the client, the routers and the nodes, and read the longest of 18 cuts.

| The longest checkout | Where its time went | Change |
|---|---|---|
| Had found its seat taken | Twice in the node's queue for a backend, 200 to 400 ms each time | A retry on the same session keeps its age |
| Then: had a `COMMIT` in doubt | It learns of that only once the new primary serves, and its retry was last in the queue | The router tells the node to expect it |
| Ran on a connection that had not been used yet | Each `Parse` waited up to two rounds of a gate, 30 to 100 ms, while its transaction held a backend | A probe confirms the catalog |
| Had come from the lost router | Its eviction waited behind a search, and then for a round of its own | Evictions have their own calls, and a probe confirms them |

## A retry's place

A pool gives an immediate retry the connection that was just returned, so a session remembers the age of a write that it has rolled back. After 40001 a client pauses, and its retry comes on any connection and through any router.
So the router sends the key, the first statement and the age to the node. The first three transactions that begin alike within 100 ms get that age. A door keeps the key and statement, for when the router is lost too.

[An earlier try](after-the-vote.md#what-lost) kept places in each router, and so missed half of the retries. It was also timed at a load whose queue was short.

## A probe in place of a round

A round of the gate gives two things: all WAL so far is durable, and a replica has since confirmed the epoch. `Gate.Leads` gives only the second, by a probe that is numbered after the call came, as a round with no barrier does. It uses no lease, and so no clock.

- "I have no catalog newer than yours" shows no WAL, since no commit lowers the version. DDL that was acknowledged before the call is of this epoch or an earlier one, and then this PostgreSQL shows it. Or it is of a later one, which the probe rules out.
- An eviction's answer says that some streams have ended here, and has no finding. The probe shows that they can't be on a later primary.

If no replica answers the probe, the call waits at the gate as before.

## Cold backends

We read each backend's CPU clock and page faults around its first statements on a new primary. A first `INSERT` took 2 to 3 ms on some, and 4 to 9 with up to 440 faults on others, against 0.7 later.
Those others had never planned it. A seat that restarts just after a failover asks a primary whose tally still has only reads. It opened its backends then, and counted them as having planned every statement that it had ever heard of.
A keeper now keeps a statement for a minute after its last mention, and one that comes back counts as new. In the next 12 failovers, that `INSERT` took 1.4 to 4 ms on every backend that had rehearsed.

**Why a sale's first loss was the slowest.** Zone a leads two of the four shards, so its second loss is slow too. But the first also meets the deep end of the pools, whose connections have prepared nothing yet.

## Replica reads give way

A new primary's first transactions take 100 to 180 ms, though they need under 10 ms of CPU. The cores were 75 to 90% busy before, so only work that waits can make room.
While a router reports a zone and has held a request for a primary, it holds replica reads. They go once no primary has left a stream without its first answer for 60 ms, or after 500 ms. In 24 cuts that moment came after 81 to 512 ms, and 280 at the median.

[An earlier try](zone-verdict.md#what-it-gains) gained nothing, while a retry's second wait hid all else. It held each read for 250 ms at most, and only in half of the clients. This one spares the sessions that write instead.

## Each change by itself

Variants took turns within each sale, one cut or frozen zone each, at 60% load. The first set ran four clusters at once on a slow machine, where two zones served 3,100 to 5,000 a second. There the reads waited for a fixed 500 ms. The second ran alone, at 7,500.

| Longest checkout, ms: median and worst | 18 losses each | 6 each |
|---|---|---|
| With no place for retries, and no probes | 659; 1,673 | |
| With those | 578; 1,340 | 304; 328 |
| **And reads give way** | 472; 1,511 | |
| And [no gathering at a new primary's gate](backlog-young-gate.patch), but reads don't wait | | 276; 480 |
| Reads give way, and no gathering | | 244; 385 |
| No ramp | 560; 4,194 | |
| No ramp, no gathering, and reads give way | 420; 923 | 327; 772 |

**No single gain is beyond the noise.** Allowing for each sale and zone, the first set's rows were 1.05, 1, 0.93, 1.10 and 0.78, each ±0.09. The three pairs that differ in held reads gave 0.93, 0.71 and 0.85, so those were kept, though two pairs differ in more or rest on few cuts.
The gate's change gained nothing alone, and without the ramp the worst cases were the worst of all. The case for a retry's place is the traces: one after a taken seat then waited up to 12 ms for its backend, where it had waited 100 to 300.

Time slices of 0.1 ms, for our processes or for PostgreSQL's too, left the hottest counter's turn at 4.1 to 4.6 ms, against 4.3. That was with three zones. Niceness was not tried again, since it [can't work here](stalls.md#what-drains-a-backlog).

## Together

    scripts/time-stalls '' '--only frozen' '--only cut-off' '--only killed' '--only switched --faults 6'

The builds ran alternately, three times each, on an idle 32-core AMD EPYC virtual machine. The later one also has other changes to doors, routers and the gate. No connection broke, and no commit got 08007.

| Longest checkout, ms | `ecde774` | `7f983ac` |
|---|---|---|
| Two zones served, a second | 5,276 (4,627-5,827) | 5,451 (4,806-6,173) |
| Frozen | 443 422 505; 408 631 533; 482 370 775 | 819 273 314; 344 242 446; 402 681 318 |
| Cut off | 601 319 377; 533 538 397; 500 409 417 | 379 359 338; 374 424 350; 329 395 421 |
| Killed | 448 606 626; 584 487 399; 775 616 802 | 490 260 592; 521 368 466; 591 478 725 |
| All 27 losses | 500 (319-802), and 8 over 600 | 395 (242-819), and 3 over 600 |
| 27 returns | 249 (166-689), and 7 over 350 | 224 (106-517), and 4 over 350 |
| 18 switchovers of every shard | 404 (256-520) | 260 (192-435) |

The worst case has not moved. Why a killed zone is slower than one that is cut off was [traced later](killed-zones.md).

## What stops each target

The traces are from another machine, with Intel cores whose speed varied with its other work. The losses of 4 shards and the returns were [timed last](killed-zones.md#together), at a fixed 3,600 a second. [The release's runs](figures-0.4.0.md#the-release) repeat most rows.

| Target | Measured | What stops it |
|---|---|---|
| 4 shards at 60%: 300 ms, and 600 at worst | 398, and 732, in 36 losses. Cuts alone took 286, and 407 at worst; freezes 385, and kills 466 | The outage is 100 to 150 ms, of which about 55 follow the vote. A new primary's first transactions then take 100 to 180 on full cores, and a taken seat adds 30 to 60. A moved session first [asks for its serials' levels](sequences-keep-level.md), which a new primary answers after 40 to 110 ms. The zone that takes the lost shard may then lead three of the four. Why freezes and kills take longer than cuts is [only partly known](killed-zones.md#why-a-killed-zone-is-slow) |
| The same with 16 shards | 630 to 1,346, in six losses at 1,576 and 1,769 a second. The killed zones' run did not end in its time | Not traced. Two zones served under 3,000 a second, at 1.4 to 1.5 ms of CPU for each request. Most of the longest checkouts began 100 to 320 ms after the fault, and needed one try, so it is the backlog |
| At 85%: 1 s | 956 at the first loss of one sale, which then fell 26 s behind | The hottest counter. See below |
| Returns: 350 at worst | 725, and 7 of 36 over 350 | A return includes the switchovers that send the leads home. Most of the longest checkouts fell at those, which go to seats that have had only seconds to warm. The analysis after a failover [was another cause](killed-zones.md#the-slow-return) |
| Every shard switched over: 250 | 260, and 435 at worst | The shard has no primary for only 40 to 100 ms. Then come the same first transactions, while the old primary replays and new backends open |
| No election in two hours at 80% | [Two](figures-0.4.0.md#two-hours-with-no-fault), both in sales that fell 20 s behind with one core for each zone | Not traced |

**85% is all that the hottest counter can sell.** In that sale each buyer held the row for 8 to 11 ms, even with three zones: 2.5 to 3.5 to reach the client, 4 to 5.5 for the `COMMIT` to come back, and 2 in the node. So it sold 85 to 120 a second, and was offered 119.
The closed loop that sets the rate is limited by the same row, whose turn then took 7 to 10 ms. Its 256 clients also leave their backlog there unserved, which five seconds don't average out. A quicker turn would raise that rate too, until the cores set it.
With unmodified PostgreSQL the lock can't pass on before the client has said `COMMIT`, so what is left is the dozen wake-ups of that round trip. One sale at 65% fell behind for good in the same way, while that trip took 10 to 30 ms for a reason that we did not find.

## Not built

- Running held requests while the winner waits for its voter. It could hide 30 ms of the first transactions, but changes rule 7.
- Answering a question about levels after a probe. It would save about 20 ms, and needs a proof about resets that are not yet durable.
- Making a planned failover wait until its successor's backends are warm.
