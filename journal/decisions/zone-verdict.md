# One verdict on a lost zone

## Problem

Each seat, link and door had a timer of its own. Replicas suspected a primary 164 ms after its zone was cut off, and doors moved after 200.
That was three quarters of the outage, and the stall is over twice the outage. Each timer watches one peer, which may only be waiting for a
core, so none could be shorter. All of a zone's nodes are seldom silent at once by chance.

## Design

- **A router is the witness,** since it alone has links to every node. Each 10 ms it looks whether any node of each zone has sent a byte.
  A tick counts against a zone only if both others were heard in it. So the router's own pause, or its own cut, accuses nobody.
- **It reports a zone after five such ticks** and a round trip. A zone of two nodes gets eight, and one of a single node fifteen.
- **A zone earns patience:** twice the longest silence from which it has recovered, up to 200 ms, less 10 ms for every 20 s since.
- **Half the routers of each other zone make a verdict.** Each node and door counts those that it is linked to.
- **Whoever acts must miss the zone too.** A replica's leader must be late with a heartbeat. A router must leave a ping unanswered before a
  door leaves it, or a primary ends its transactions.

A verdict calls `Machine.Disconnected`, as a closed connection does. Both survivors must still vote, and the winner still waits out the
lease. A door's move is the same as after its own timer. So no proof has changed. A single lost machine is found by the timers, as before.
The check in which each seat pinged a zone's routers is gone.

Once both replicas have left a primary in the zone that it reports, a router ends its link to that. Until it did, the longest checkout
was often one that got 40001 only when the new primary served, after about 165 ms, and so retried behind the whole backlog. In a trace the
link ended 50 ms before the new primary served. What that gains was not measured on a quiet machine.

## What it gains

Four shards on two cores a zone, at 3,000 requests a second through a door, with data in memory. The builds ran side by side on a quiet
machine, with 18 cuts each, and before routers ended those links. No connection broke, and no commit's outcome was unknown.

    scripts/time-stalls '--rate 3000' '--only cut-off'

| Longest checkout, ms | Median | Least | Worst | Over 600 |
|---|---|---|---|---|
| Before | 592 | 342 | 914 | 8 |
| **With the verdict** | **402** | 172 | 728 | 3 |
| And replica reads wait, in half of the clients | 355 | 223 | 887 | 2 |
| And they wait in all | 385 | 220 | 826 | 3 |

The targets of 300 and 600 are missed. Between faults, the longest checkout mostly took 60 to 200 ms. In 16 of the verdict's 18 cuts it had met 40001 or
a taken seat, and its last try took 55 to 300 ms. So what is left is the backlog on cold backends, which the longest checkout often meets twice.

**Holding replica reads lost.** [The patch](zone-verdict-reads-wait.patch) holds them for up to 250 ms while a router has over twice its
usual transactions open on primaries. The means were 409 without it, and 422 and 425 with it. A prototype had gone from 494 to 396 with a
fixed wait. Our guess at why this doesn't: a held read keeps its connection, and at this rate reads fill a pool of 256 in 100 ms. The patch
has tests.

## What a false alarm costs

| Who is wrong | What happens |
|---|---|
| One router | Replica reads with no answer yet go to another seat. It ends no block, and no link but to a primary that its replicas have left. |
| The verdict, while the peers are heard | Nothing |
| All, since the zone really stopped for a moment | Its primaries fail over, and open transactions there or on its routers get 40001 |

A door moves only sessions whose commits can be looked up, and a primary doesn't evict a router that holds a session's advisory locks.
Locks on a primary that fails over are lost, as in any failover.

In ten minutes on a machine with 4 to 9 runnable threads a core, no router reported a zone, though checkouts stalled for 12 s. The old
check, run beside it, made a seat suspect its primary twice. The timers still caused one election, and its primary went home. Such a machine also finds a real loss
late, since a router excuses the ticks that it is late for: one cut took about 100 ms longer there than a door's own timer. Hours at 80%
load have not been run.

## What is still left to the timers

- A zone that hears nothing, but still speaks.
- A lost zone, while half of another's routers are frozen or run release 0.3.1.
- A zone that has stuttered in the last five minutes, as far as it has earned patience.

## A door that is short of CPU

On [256 shards](fleet-time.md), doors left a lost zone after up to 0.5 s, and a tenth of them after 1.25 s. Those times were sampled four times a second, so the first
is not the allowance for a busy router, as we first guessed. Nor is the second the wait of a commit in doubt: in a traced sale through planned failovers and a freeze, no checkout had such a bookmark.

A door excused five ticks in six while its own came late. That made 1.1 s of a block's 0.18. It slowed the verdict too, since the door must miss the router by its round trip
before it believes that, and the routers withdraw their reports once their links to the zone have ended.

- **Late ticks now count,** up to 40 ms each, unless other routers hear the zone or only one other zone answers. Bytes that the door has yet to read are no silence.
- **A door is a witness too.** If it has several routers in a zone and all are silent for 0.1 s, open blocks leave with the idle sessions.
- **All links are judged before any session moves.** Sessions used to go to the lost zone's next router first.

Six shards and 12 routers sold 1,500 a second on 8 cores. The door and the surviving routers were stopped for 8 to 24 ms at a time, with 3 to 9 ms between. Then a zone froze.

| From the command to freeze, which itself took about 0.1 s | The door had left the zone after, ms |
|---|---|
| Before | 784; 787; 793; 771 |
| After | 297; 367; 334; 301 |

The door now logs when sessions leave a router, and how many stay. The fleet's block that ended after 3.1 s is not explained. Its commit may have waited, on the new router, for its shard's new primary.

## Traffic

A router sends nothing while requests keep all three zones heard, and doesn't tick while every shard rests. Otherwise it pings one node of
each zone, or four of one that stays quiet. In a model of 256 shards that is 165 pings a second from each router. A report goes once to each
node of the other two zones.

## A starved router is not a silent one

On one-core routers with 30% stolen, a frozen zone stalled checkouts for 6.9 s. While the survivors took over the lost router's sessions,
they ended their links to healthy nodes again and again, and the nodes ended them too. Go runs a timer long before a goroutine that the
network has woken, or that has yielded. So a link's check came on time and excused nothing, while its reader and its writer waited.

The check now asks the kernel for unread bytes before it counts a silence, and writes its ping itself. One thread with 18 watched links was
kept busy for 4 s by goroutines that yield every 0.3 ms:

| Goroutines | Links ended before | After |
|---|---|---|
| 300 | 11 | 0 |
| 1,000 | 18 | 0 |
| 2,000 | 18 | 0 |
| 4,000 | 18 | 5, all by the node |
