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

## What a false alarm costs

| Who is wrong | What happens |
|---|---|
| One router | Replica reads with no answer yet go to another seat. It ends no link and no block. |
| The verdict, while the peers are heard | Nothing |
| All, since the zone really stopped for a moment | Its primaries fail over, and open transactions there or on its routers get 40001 |

A door moves only sessions whose commits can be looked up, and a primary doesn't evict a router that holds a session's advisory locks.
Locks on a primary that fails over are lost, as in any failover.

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
