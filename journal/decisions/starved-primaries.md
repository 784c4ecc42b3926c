# A starved primary, with a zone down

## Problem

On [256 shards](fleet-256.md), one winner had 60% of its CPU withheld and two of the hottest rows. It kept the lead for 30 s, and checkouts took 6.2 and 12.8 s. Three rules could have moved it. Nothing logged why none did, as a node now does. By the code:

- The move off a [deprived machine](uneven.md#leads-and-heirs) needs all three seats, and open transactions that end within 0.3 s.
- Full cores are no evidence of slowness for 20 s after a seat's return.
- [With a seat away](slow-seats.md#with-a-seat-away), the partner had to stay under 90% busy with the shard. Survivors were 73% busy, so a hot shard probably fitted nowhere.

`dev bench --only uneven --duration 1ms` stages it: a machine begins to starve just as another zone is cut, so no move or election can have avoided it.

## When to leave

| Option | |
|---|---|
| Shorten the wait of a primary whose queue is long | Queues and lateness follow the lead. That is how [overload failed shards over](../bugs/overload-fails-shards-over.md) |
| Make the planned move with two seats | It gives up while transactions are slow, which is when it is needed |
| **Yield by the share that the host withholds** | Chosen. That share stays behind, and is equal among machines that are only full |

The primary's machine must be over 95% busy, or have 16 transactions queueing. The other's host must withhold a quarter less, and its machine be under 90% busy.
The shard may then fill that machine, if it would still run 1.5 times as fast. The wait is 0.4 s beside cores that are twice as quick, and falls with the square of the gain. A machine's primaries take turns, and the one with most of its work goes first.

Three first versions were wrong:

- At 85% busy, a primary that was keeping up left in five of six faults at 700 requests a second. The longest checkouts were 309 to 642 ms, against 371 to 594 for staying.
- It compared its own last reading with the partner's average. When both hosts began to withhold at once, the simulation moved the lead for nothing.
- It chose a seat of the lost zone, and then waited 0.2 to 0.5 s for it. A starved node takes up to 2 s to believe a silence, so the routers' verdict now rules a successor out.

## The handover

With the rule alone, leaving was worse than staying: 4.3 s against 2.1 s in one pair of runs. The only voter is the old primary, and it first had to kill PostgreSQL. `perf` showed 120 ms of CPU in `exit_mmap` alone.
I had guessed that the search of `/proc` for orphans was the cost, and it was next to nothing. These are ms on one core with 70% withheld, of a busy machine:

| From the decision | Before, in 7 handovers | After, in 3 | The limit |
|---|---|---|---|
| Open transactions end | 110 to 640 | 180 to 700 | One transaction, about 50 |
| The successor has the last WAL | 10 to 200 | 20 to 140 | A round trip, 10 |
| PostgreSQL can write no more | **290 to 840** | **20 to 60** | 5 |
| The position is read, and the vote counted | 80 to 320 | 80 to 330 | 20 |
| The next run is prepared | 70 to 520 | 60 to 570 | 0 |
| The first acknowledgement | 130 to 490 | 120 to 250 | 30 |

The longest figures are from beside another primary's backlog. Two smaller changes came later, and were not timed alone. The next start no longer reads all free space and visibility maps, which was half of its CPU.
And a long log no longer makes the seat [defer its inspection](reboots.md), which took 0.3 to 0.4 s. On a quiet machine, all but the first row now take 174 to 528 ms together, with a median of 280 in 27 handovers with a zone down.

| Option | |
|---|---|
| Kill, and don't wait | A write may still be in flight, and the exits take the node's CPU anyway |
| Kill at a low priority | It can't be raised again without privilege, and this seat may have to lead |
| Leave PostgreSQL stopped | Anyone's `SIGCONT` would let an old primary write under the new log |
| **Stop it with a fatal signal pending, and kill it a second later, one process at a time** | Chosen |

### Proof

Rules 5 and 8 need the old run to write nothing once the position has been read. The node reads each process's state in `/proc`, the postmaster's first, and again last.

1. A stopped process is in no system call, so no write is in flight or torn.
2. It has `SIGVTALRM` pending, and neither blocks, catches nor ignores that. If it is continued, the kernel ends it before its next instruction, even if another signal's handler is due, since PostgreSQL's handlers block no other signal.
3. The postmaster was in that state before its children were listed and afterwards, so it has made no other. It is killed instead [if the listing fails](../bugs/condemned-run-has-unlisted-children.md).

If that isn't so within 250 ms, the node kills and waits as before. If the node dies meanwhile, its next start ends those processes as it does any others. No rule of the election changed.

The next run's files are prepared at once, and the [stand-in](uneven.md#acknowledging-across-a-fork) stores WAL as it does for any PostgreSQL that is slow to start. Its postmaster is held until the old processes have freed their memory, so a seat never needs that twice.
The hold ends at once if the seat wins an election, or can't stand in. **The cost** is that the old primary serves reads, and could lead, a second or two later.

### A handover that fails

If the only partner lacks one record, it can't win, and the shard waits until the starved seat has restarted and won again. So the primary now ends its epoch only once the drain has succeeded and the partner has all that is in the log's files.
Otherwise it lifts the hold, after 1.3 s at most, and tries again 3 s later. That happened in none of those 27, and twice on the busy machine, while a neighbour was handing over.

## What it gained

Six machines of one core, on a quiet 32-core AMD EPYC. Builds with and without these changes ran alternately, three times with two faults each. Figures are ms with the zone down, and every sale passed its checks.

| Requests a second, and share withheld | | Longest checkout | Late p99 with a seat on that machine | And without |
|---|---|---|---|---|
| 1,600, 70% from the cut | Old | 605 to 1,608; median 820 | 136 to 862 | 122 to 149 |
| | New | 603 to 1,619; median 1,054 | 129 to 152 | 118 to 141 |
| 2,200, 60% from the cut | Old | 633 to 979; median 687 | 154 to 314 | 128 to 186 |
| | New | 526 to 990; median 631 | 167 to 199 | 124 to 205 |
| 1,800, 70% from 3 s before | Old | 592 to 1,414; median 669 | 130 to 206 | 123 to 158 |
| | New | 580 to 826; median 627 | 122 to 153 | 119 to 161 |

Those primaries nearly kept up, so **the longest checkout gained nothing there,** and the shard's later ones did. Three machines of one core, on the busy host at 500 a second, do fall behind as the fleet's did. The old build there is `e95009e2`, which lacks a few other changes too:

| 70% withheld from the cut | Old | New |
|---|---|---|
| Two primaries on it, one a winner: longest checkout | 5,035; 4,643; 4,845, and growing | 3,920; 3,701; 1,184 |
| The longest that ended after the zone's return | 7,296; 5,059; 4,600 | 807; 510; 295 |
| One primary on it, which nearly keeps up: longest checkout | 652; 701; 729 | **1,598; 1,593; 994** |
| Its late p99 | 512; 296; 231 | 176; 137; 99 |

So a primary that would just have coped pays for a second stall. We keep the rule, since that cost is bounded and the other is not.

A last set asked for more than the starved machine could give, with one fault a run. The real host withheld CPU too, by 36 to 172 core-seconds a run, and least in the old build's third. So the figures are rough:

| Machines, rate and share withheld | Longest checkout, old | New | Longest after the return, old | New |
|---|---|---|---|---|
| 6, 1,100, 80% | 5,663; 5,687; 2,282 | 3,191; 3,643; 3,427 | 7,712; 5,338; 125 | 603; 563; 404 |
| 6, 1,600, 80% | 7,258; 6,246; 3,481 | 4,910; 7,102; 3,995 | 14,151; 9,088; 239 | 1,556; 6,896; 912 |
| 6, 2,400, 70% | 7,066; 5,263; 2,961 | 2,968; 4,061; 5,491 | 14,557; 12,890; 4,648 | 2,411; 4,776; 6,235 |
| 3, 1,000, 70% | 7,552; 6,805; 6,853 | 5,945; 5,164; 5,382 | 12,066; 13,094; 6,416 | 5,797; 4,772; 5,588 |

The old build yielded there too, by the queue's rule, in 9 of 12 runs. From the epoch's end to the next primary it took 650 to 3,176 ms, with a median of 1,972. The new one took 319 to 911 ms, with a median of 578, in 15 handovers.
**Neither comes near 1 s** under such loads. Other shards' late p99 was as long as the starved one's, since all share one pool.

## Heirs

Elections already went by room, but gave every shard the same work. A hot shard now counts three times its replica's, if that is more. In 24 simulated fleets of 32 shards on 18 uneven machines, this is what the fullest machine was asked for just after a zone's loss:

| Mean and worst, % | 30% busy before | 42% busy before |
|---|---|---|
| As it was | 73; 129 | 95; 149 |
| **With the shard's own work** | 71; 106 | 95; 149 |
| The shard's order counts half | 69; 106 | 95; 149 |
| It counts less for a hot shard | 69; 101 | 94; 141 |
| It hardly counts | 69; 114 | 94; 160 |

The last three are a little better here. But on three machines they would send all of a zone's primaries to one, and that was not timed.

## What stands in the way

- **The target of 1 s is met in 15 of the first 18 faults, and that of 150 ms in 14.** The old build met them in 14 and 12. The three longest were all at 1,600, and two of them followed drains of over 330 ms. A checkout that the loss has delayed then meets the second stall.
- **The evidence takes 0.6 to 0.9 s,** since the load is read every 0.2 s and one reading may be a burst.
- **Two primaries of one machine slow each other's handovers.** The first waits for cores that the second's backlog has.
- **A starved partner.** No move helps a primary whose only partner is starved, and none is made. That machine gives up its reads and now its leads, which is all that it can. The late p99 of 122 to 199 ms above includes such shards.
- **A host that hides what it withholds** still leaves only the queue's rule, of 1 to 5 s.
- **A partner that has yet to scrub** [can't be given the lead](../bugs/slow-primary-waits-for-a-scrub.md). It now hurries its scrub for a starved primary too.
- Files of over 256 MB that were written just before the handover still defer the inspection, and its end costs another short stall.
