# Turns, threads and the median checkout

## Problem

A request costs about three times its floor, and [no function stands out](short-path.md). At 60% of the top rate, the median checkout took 70 to 90 ms. A prototype that patched Go's poller, so that a
process looked at its sockets once a millisecond, had cut a router's CPU by more than half. This entry times that with no patch, and the smaller changes beside it. **The targets are missed.**

Variants took turns inside one sale, with data in memory, on AMD EPYC virtual machines. Three figures are three runs on a quiet one. A figure with ± is from a busy one, and has two standard errors.

## Where the median checkout waits

Four shards, 1 ms apart, shared 8 cores with the door, the proxy and the client. At 3,600 requests a second the median checkout took 74 ms.

| | Median, ms |
|---|---|
| `BEGIN`, which only the door and the router see | 6 |
| Each of two or three statements | 12 to 13 |
| `COMMIT` | 28 |

**It waits for a core.** On average 5.4 threads ran, and 8.9 more were ready to, by `/proc/PID/schedstat`. The hypervisor took 9%. A checkout makes some fifty wake-ups in series, by a count of its hops.
"60%" leaves the cores nearly full, since the closed loop that finds the top rate gets larger batches. With two shards and cores to spare, the same steps took 0.8, 3 and 8.5 ms.

Nobody lingers that time away. At 5,000 a second, on the quiet machine:

| | Median checkout, ms | Nodes and PostgreSQL, µs a request |
|---|---|---|
| As it is | 90; 66; 47 | 940; 789; 781 |
| No lingering of reads, in doors, routers or nodes | 92; 66; 64 | 902; 776; 816 |
| Nor in the gate, nor for entries | 107; 90; 94 | 908; 908; 937 |
| A time slice of 0.3 ms for our processes and the WAL's | 97; 43; 58 | 968; 820; 790 |
| Replicas' backends and decoding at `nice` 10 | 70; 58; 68 | 898; 823; 790 |

More lingering helps a little: 6 ms between rounds, and 5 for reads, gave 0.92±0.05 of the CPU and 0.85±0.18 of the median. It was left out, since [a fleet](fleet-time.md) is limited by such waits and not by its cores.
In a sale's first seconds, replicas also open backends for a failover until the cores are 85% busy. Their backends then took 250 µs a request in place of 60.

## Turns

[turns-naps.patch](turns-naps.patch) lets all that is ready run, and then keeps the process's only thread asleep until its turn is over. It replaced all lingering of reads. Doors, routers and nodes had it.

| One shard, one router on cores of its own, 8,000 a second | Router, µs | Door | Nodes and PostgreSQL | Median checkout, ms |
|---|---|---|---|---|
| As it was | 144; 130; 131 | 72; 84; 84 | 304; 289; 313 | 12.7; 11.0; 12.1 |
| **Kept:** a further thread at 85% busy, not 60% | 138; 125; 132 | 73; 70; 72 | 286; 275; 288 | 11.4; 10.9; 11.0 |
| No lingering, and no turns | 152; 152; 138 | 76; 86; 88 | 325; 319; 314 | 11.2; 11.5; 10.1 |
| Fewer threads, and turns of 0.25 ms | 133; 136; 132 | 69; 68; 70 | 294; 297; 298 | 14.8; 14.2; 15.8 |
| 0.5 ms | 120; 120; 119 | 60; 60; 63 | 270; 257; 261 | 19.5; 18.6; 18.7 |
| 1 ms | 110; 107; 107 | 56; 54; 53 | 261; 249; 256 | 32.3; 31.4; 32.5 |

| One shard on 4 full cores, requests a second | The sale | Browsing |
|---|---|---|
| As it was | 6,028; 6,189; 6,456 | 12,432; 13,021; 12,805 |
| Fewer threads | 6,279; 6,557; 6,485 | 12,690; 13,541; 13,253 |
| And turns of 0.25 ms | 5,692; 6,463; 5,945 | 11,381; 13,307; 12,120 |

**Turns lost.** They save a fifth of a router only by tripling the median, and raise no top rate: a full process already finds many requests at each look. A router on several threads can't have them at all.
Most of the prototype's gain had come from forcing one thread in place of four: 171 to 93 µs, and then 74.

A thread now counts as full with the time that a hypervisor withholds. Otherwise one that loses 30% would never reach 85%. Once they are full, threads are added as quickly as before.

## Smaller changes

| Change | Gain |
|---|---|
| On full cores, a slow group of reads keeps its backend for 1 s in place of 75 ms | The first row of the last table, against 5,719; 6,012; 5,923 without it. On a busy machine, 1.02±0.04. A slow read then delays its group for as long |
| A role with no backend in use has one opened at once, as many at a time as there are cores | With 200 roles, the longest write took 0.37 s through a failover, from 3. With 120 connections it took 1.1 s, from 5, where a PostgreSQL that connects for each write took 1.0. One run |
| Three built-ins are called by their OIDs, with a spare argument that keeps the planner from inlining their [wrappers](wrapped-built-ins.md) | Primaries' backends 0.96±0.04. Searching for their names had been 5% of the profile |
| A lone shard's guard hashes no key | Not timed alone. SHA-256 was 4% of a primary's backends, and the guard has half of its calls |
| [Logged values skip the gate](logged-draws.md) | A round less for an ORM's checkout |
| The change log finds a long last line by strides, and a door doubles its buffer | Not timed alone. They were 10% of our processes' profile for writes of 1 MB |
| A request has a type for its pauses, levels or obligations only if it has any | None expected. All that a stream does, less its system calls, is about 6% of a node |

## Together

One build had the threads, the built-ins, the lone guard and the logged values, and the other had none of them. They ran alternately, three times, on a machine that ran nothing else, though its host was busy.

| | Without | With |
|---|---|---|
| `--style orm` on one hot row, zones 2 ms apart, checkouts a second | 90; 84; 86 | 99; 123; 153 |
| `--style orm` at 1,200 requests a second on two shards: median checkout, ms | 29.4; 21.5; 22.8 | 20.8; 20.1; 19.9 |
| Its nodes and PostgreSQL, µs a request | 1,837; 1,643; 1,748 | 1,730; 1,629; 1,580 |
| One shard on 4 full cores, requests a second | 4,941; 6,075; 5,521 | 5,658; 5,785; 5,411 |
| The same with `--style orm` | 4,105; 4,723; 4,704 | 4,806; 4,442; 4,241 |
| Longest checkout when a zone is frozen, ms: median and range of nine | 430 (286-652) | 380 (260-582) |
| When it is killed | 479 (280-638) | 460 (441-626) |
| When it returns, of eighteen | 303 (151-888) | 350 (109-879) |

So the top rate has not measurably moved, nor have the stalls. An ORM's checkout on full cores may have lost a few percent to the extra question that it asks of its backend.

## Not built

| | Why |
|---|---|
| Guard only inserts, and updates of the key | A trigger may change the key, so each update must still compare it. PostgreSQL reads and plans a trigger's condition for each statement, as it does a constraint. The guard also keeps an old transaction off moved rows |
| Tag a write without asking whether it has written | A statement that changed no row would become a write, with provisional results and a share in two phases |
| Skip the check of a sequence's resets | A level could carry a new value under an old number, and another shard would then ignore it |
| Delete the router's [shared reads](sharing.md) | Browsing is no slower without them, at 1.00±0.04. But a crowd on one row (`--only hot-read`) gets 61,924, 60,851 and 48,182 reads a second from the nodes' cache alone, against 79,627, 64,050 and 74,759 |
| Send a driver's batch to its shards at once | It was [built later](overlap.md) |

## What stops the rest

- **The door** costs 16 shards 10 to 18%, not a third: 2,638, 2,644 and 2,292 requests a second, against 2,992, 2,944 and 2,782 straight to 30 routers, on 8 busy cores. Its own CPU is 3%. The rest is in nodes and PostgreSQL,
  whose cost rises with no more work to do. [Half of their cost doesn't grow with the rate](door-packets.md#what-the-door-costs-16-shards).
- **Rounds.** With 16 shards, nodes and their own backends take half of the CPU, and nearly every read of a primary has a round to itself. Probing one replica in place of two, and not asking PostgreSQL while no transaction has ended, might each save 3%.
- **The peer's backends are still not tuned,** and no ratio to it was taken, for want of a PgBouncer that pools prepared statements. `--style orm` is ready for that comparison.
- **A write of 1 MB** is 2 MB of JSON in three change logs. Decoding, copying and storing that takes over a third of our processes' time.
