# One slow machine

On [a rented fleet](full-size.md), hosts withheld a median of 11% of the CPU, and 68% at worst. The median machine was 44% busy when the
fleet stopped keeping up, and a zone's loss stalled checkouts for 2 to 37 s. [The next run](fleet-time.md) showed why:

- With a zone down, five seats held up to 59% of all waiting. Most were replicas on starved machines, whose primaries were well.
- An old primary followed again after 1.5 s, and after 7.8 s in one yield of ten. Until then its shard could not lose another seat.
- 215 leads went home while the fleet was idle, and gave way again under the next sale.

## The rig

`dev bench --only uneven` is that fleet in small. A real-time thread takes each core in slices of 1 to 7 ms, since a cgroup's quota leaves
cores looking idle. A real host steals time only from a core that has work, so a machine that has shed its load shows little. Nodes
convert the thief's share to that, or a rule on stolen time would have looked steadier here than it is.

## Reads

| Option | |
|---|---|
| Shed at a fixed share of stolen time | Misses hosts that hide it, and forgets the trouble once the reads have gone |
| Routers time each replica's reads | A fleet's link carries ten reads a second, and a report can't be told from a slow machine |
| **The replica compares its wait for cores with its primary's** | Chosen. Heartbeats already carry all of it, and routers of 0.3.1 already avoid a slow replica |

The wait is that of a queue, from the machine's load, stretched by the share that is withheld, plus how late the node's timer runs. A long
queue for backends on a machine that is 70% busy counts as a full one. The primary's figure includes the replica's own work. My first
version left that out, and would have sent reports that fill a replica to the primary.

## Leads and heirs

| Option | |
|---|---|
| The control plane plans all leads | It is down when it matters, and hosts change within a minute |
| Quicker yields on busy cores | A prototype held 11 elections in 5 s, since each promotion fills the next machine |
| Move for load at 62% busy, not 80% | Not tried. Every even fleet at that load would move leads, and a handover took 338 ms there |
| **Move for the share that is withheld** | Chosen. No promotion changes that share, so these moves can come within seconds and not feed each other |

An election already counted stolen time, but a machine that leads nothing shows little of it, and so got its half of the promotions. Each
candidate's machine is now judged with half of the busier one's work added, at its own host's rate.

In 20 simulated fleets of 24 shards on 12 machines, 35% busy, the fullest machine after a zone's loss was asked for 74% of its CPU in the
median and 95% at worst. It is now 71% and 85%, for 1.5 moves a fleet against 0.2. That is far from the 2.5 times the rate which a model of
perfect placement gave, against placement that is blind to hosts. The old rules were not blind, and a hot shard fills whichever machine leads it.

## Yields

A starved primary gave open transactions 0.3 s, and then shut PostgreSQL down. The shutdown never finished in time, and the kill left WAL
that no replica had. Once that was 80 bytes, whose rewind took 7 s. A zone was cut meanwhile, and every shard stood behind that one's pool.

| Option | |
|---|---|
| Send the tail after the kill | The shard waits for a survey on the starved machine, about 1 s |
| Drop a tail that changed no page | Needs a proof about every kind of record |
| **End the open transactions while the gate is open, and kill a PostgreSQL at rest** | Chosen. It is the planned failover's own last step |

That step gave the successor only 20 ms to get the last WAL, which 10 ms between zones often missed. It now waits while the WAL doesn't grow.

I took that to be enough, and one yield in nine still rewound. The node knew only of the WAL that a starved walsender had sent. So it now
freezes PostgreSQL, and reads the log's files. It kills if nothing follows the successor's position, and otherwise thaws and looks again.
It reads only as far as the next page's header. At first it read the whole segment, which a promotion fills with copies of the fork's page. So a quiet shard's
second handover used up all its looks, and took 315 to 390 ms until the next seat led. It now takes 22 to 40.
No handover rewound in the 14 that followed, though nor did 9 of the old build's beside them. A test holds the walsenders to show the case.

A planned failover off a slow machine first failed again and again, since its transactions outlast the hold of 80 ms. It also kept a yield
from draining. It now gets the longer holds of a `switchover`, and a yield overtakes it. Both are called off if the successor is lost meanwhile.

### Acknowledging across a fork

The old primary then had to restart and replay before it acknowledged anything. A stand-in for the walreceiver existed, but only within an
epoch. While PostgreSQL is starting, it now also completes the old timeline, and begins the new one. It writes what a walreceiver would:

1. The seat follows, so its log is a prefix of the leader's (rule 7). The old timeline's WAL up to the fork extends that prefix.
2. The history file comes next, and then the fork's segment, whole and synced before it has its name. So no short copy hides the old one,
   whether PostgreSQL has chosen its timeline yet or not.
3. A crash before the first new record leaves files of an epoch with no record. The position ignores those, and the next start removes them.
4. Acknowledgements pass through the same receiver and mark as any replica's. No walreceiver gets WAL until the stand-in has flushed and ended.

PostgreSQL's first request for WAL may name the old timeline, so it is refused, and PostgreSQL looks again. At first it was not
refused if the leader was lost before it came, and the seat's own promotion then waited 3 s for a replay that had stopped. Whether the seat counts as
scrubbed, and so whether it may lead, is unchanged.

## DDL

| Option | |
|---|---|
| Repeat it on the lost shard alone | Converges at any size. But that shard's locks would be taken out of order, after a gap in which its rows could change |
| Commit and repeat inside the executor | Statements nest there, and an inner one could commit half of an outer one |
| **The session rolls back, and runs the statement again** | Chosen. It is exactly what 40001 tells a client to do |

It needs a statement that is all of its transaction, with no commit of its own so far, whose output the client lacks. A session with advisory
locks is left out, since the error may be its only news that they were lost. A block of several statements still fails.

## What it gained

Six machines of one core, with 70% of one withheld, and a zone cut off 6 s later. Old and new differ only in the changes above, which were
not timed one by one. The real host was busy too, so the runs are few and noisy. Each figure is one fault, in ms, and every sale passed its checks.

| | Longest checkout with the zone down | Late p99, shards with no seat there | Longest checkout before the cut |
|---|---|---|---|
| 1,100 a second, old | 1,075; 709; 2,951; 1,040 | 128; 131; 172; 57 | 904; 254; 259; 1,035 |
| New | 1,072; 540; 612; 646 | 132; 121; 65; 68 | 744; 418; 441; 617 |
| 1,400 a second, old | 1,564; 1,437; 3,545; 3,843; 1,833 | 229; 346; 1,153; 1,919; 129 | 742; 1,110; 1,872; 1,876; 1,829 |
| New | 1,256; 1,232; 4,698; 1,317; 1,775 | 243; 189; 790; 229; 166 | 1,468; 1,376; 4,738; 2,769; 2,323 |
| 1,100 with `--unseen`, old | 492; 1,437; 1,009; 816 | 125; 132; 53; 79 | 594; 1,604; 486; 159 |
| New | 605; 607; 881; 497 | 112; 139; 61; 67 | 219; 327; 442; 953 |
| 1,400 and cut after only 2 s, old | 2,295; 2,973; 4,457; 659 | 149; 304; 544; 52 | 1,023; 715; 801; 275 |
| New | 701; 3,055; 1,013; 1,738 | 132; 137; 103; 129 | 971; 829; 388; 580 |

At 1,100, the aim of 150 ms for other shards is met, and that of 1 s is missed once in eight. At 1,400 a checkout nearly always waits longer. In the
first runs at that rate the p99 was about 200 ms even with no fault. A yield itself can stall longer than before, since it waits for PostgreSQL to rest.

What stands in the way:

- **The starved voter.** A winner serves only once its one replica acknowledges. That took 250 to 690 ms on the slow machine, and about 100 elsewhere.
- **The kill.** The old primary stores WAL 0.6 to 1.7 s after its handover. In a trace, half of that went on waiting for its processes to exit.
- **Probably the long lease.** After a starved primary's handover, two healthy seats often took 300 to 600 ms to serve. Their grants to it must run out first (rule 1).
- **WAL alone nearly fills the machine.** Three replicas with no reads took 17 to 27% of the core, of the 30% that was left.

One run at the default load, 2,401 a second, served it all, with a longest checkout of 1,382 ms and a p99 of 345.
A primary that has not left by the time of the cut mostly stays, and its own shard's p99 then reached 1.7 s.

The repeated DDL has not been run on more than two shards.

## As one fleet of 32 cores

    zoneproof dev bench --only uneven --cores 24 --rate 8000 --duration 6s --repeats 1 --faults 2

`5d5f9f6d` and `606d8f4c` ran alternately, three times each. In the first two pairs the real host withheld 1 to 18% of the CPU, and checkouts waited 5 to 32 s on both builds. The third pair was quiet:

| With a zone down, in two faults | `5d5f9f6d` | `606d8f4c` | Target |
|---|---|---|---|
| Longest checkout, ms | 1,455; 1,546 | 1,495; 1,094 | 1,000 |
| Other shards' late p99, ms | 388; 524 | 512; 427 | 150 |

The full rate was served, and **both other targets are missed.** With no fault at all, the p99 there is already 290 to 700 ms.
