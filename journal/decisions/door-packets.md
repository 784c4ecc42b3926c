# A router's packets, and doors that choose by shard

## Problem

On [256 shards](fleet-time.md) the routers' machines were the fullest, and half of their time was the kernel's. Each link to a node carried about ten messages a second, so none shared a packet.
A prototype that pointed its client at two routers had halved the nodes' packets. The proposal was that doors send each read to a router that serves only a few shards. **It was not built, since its bound is too low.**

## The rig

Real routers and doors ran before stand-ins for the nodes, which answer each request after a set delay. A client sent the sale's mix of reads and checkouts, with even keys. Two routers ran side by side,
each on two cores of an AMD EPYC virtual machine, and each with its own doors. Two figures are two windows of 2 s in one run, so differences under 3% are noise.
The stand-ins have no gate, which would let some answers share a packet, and their own CPU says nothing of a node's.

| A router at 4,500 requests a second, before 256 shards, with a delay of 2 ms | µs a request | Packets, both ways |
|---|---|---|
| On one thread | 141 | 7.6 |
| Of those, on links to nodes | | 3.9, of which 1.1 only acknowledge |
| On links to its four doors | | 3.7, of which 0.6 only acknowledge |
| Made to use two threads | 189 | 7.9 |

**Half of the packets are the doors',** which no choice of shards would touch. Links take 41% of the profile, and system calls half of that. A second thread costs more than all those calls.

## Choosing by shard

The bound leaves out the whole price: one router got only keys of a twelfth of the shards, as if each of a door's twelve routers had its own.

| | µs a request, of all shards | Of a twelfth | Packets to and from nodes |
|---|---|---|---|
| A delay of 2 ms | 136; 137 | 114; 118 | 3.9 to 3.4 |
| On two threads | 189; 185 | 166; 162 | 3.9 to 3.4 |
| A delay of 30 ms | 131; 134 | 123; 120 | 4.2 to 3.0, by lingering that added 5 ms to each read |
| And requests spread over 3,000 sessions, as each client would have twelve | 137; 132 | 121; 131 | The same |

So it could save a router 5 to 15%, and 7 to 15% of its packets. Even then a link has a message only every 5 to 10 ms, so what goes is mostly acknowledgements.
Against that stand a door that reads keys, a client's token and positions sent again at each change of router, and new proofs of three rules. Reads alone would get about half of the gain.

Whole sessions can't be placed by shard, since a pool's connections serve every key. They can be put on fewer routers: 16 shards served 5,594 and 6,293 a second with a door on 3 of 30 routers,
against 4,868 and 5,215 on 12. But that helps only while routers have room, and gives a lost zone's sessions cold routers. `--links` already offers it.

## Lingering

A door's request used to wait 0.5 ms while 16 others were unanswered, and a router's answer never waited. Sixteen consumers of a change stream were enough to delay a quiet link.

Both ends now let a message wait for a 32nd of the median request's time, up to 2 ms, if the next message is likely within twice that. A session that may hold locks never waits.

| Six doors, 5,000 a second, a delay of 30 ms; runs in pairs | Packets to and from doors | Router, µs | Doors | A read, ms |
|---|---|---|---|---|
| As it was | 3.4 | 143; 144 | 102; 103 | 34.5 |
| Answers wait 0.5 ms too | 2.7 | 141; 138 | 94; 92 | 34.5 |
| Both wait 1 ms | 2.3 | 133; 130 | 88; 88 | 34.8 |
| 2 ms | 1.9 | 127; 125 | 81; 79 | 35.6 |
| As it was | 3.3 | 148; 147 | 101; 100 | 34.2 |
| **Kept,** with the smaller changes below | 2.5 | 143; 145 | 97; 99 | 34.3 |
| As it was, on two threads | 3.5 | 197; 193 | 102; 104 | 32.5 |
| **Kept** | 2.5 | 187; 182 | 95; 96 | 32.8 |

**Reads lingered too long for a node.** They waited for half of those under way, and a slow crossing puts many under way on a link that has few. They now wait only if they come under 2 ms apart.
On 12 shards with a delay of 15 ms, a read took 17.4 ms in place of 21.5. That costs 0.7 packets a request, and no CPU in the router. On 256 even shards it changed little.

With real nodes, all of this and [the weights of slow routers](door.md#a-router-that-answers-late) changed nothing beyond the noise. The builds ran alternately, with data in memory. The host withheld much CPU from the first run before, and the second after.

| Through a door | Before | After |
|---|---|---|
| One shard on 4 cores, 256 clients, requests a second | 4,794; 7,020; 7,265 | 7,339; 6,678; 7,043 |
| Browsing | 9,225; 13,087; 13,011 | 13,044; 12,229; 14,511 |
| Four shards on 8 cores | 5,733; 7,866; 7,749 | 7,329; 7,355; 8,174 |
| Their median at 5,000 a second, ms | 17.3; 6.7; 6.7 | 7.3; 18.9; 7.0 |
| At 300 | 1.9; 1.9; 1.9 | 1.7; 2.1; 1.8 |

**Where requests are quick, less lingering means more packets.** One router and one door served 12 real shards at 5,000 a second, with a zone down. The builds ran twice each, and differed in other work too.

| | Router, µs a request | Its packets | Median request, ms |
|---|---|---|---|
| Before | 141; 146 | 8.2; 7.4 | 2.9; 3.8 |
| After | 145; 147 | 8.8; 9.3 | 3.1; 2.2 |

**The targets of 90 µs and 4 packets are missed.** A request needs about six packets unless it waits for others, and a wait that would halve them is as long as the request.

## Smaller changes

| Change | A router before 256 shards |
|---|---|
| A link's watch stops its timer once nothing waits, and a link asks the kernel for its losses at most every eighth write | 139 µs in place of 141, and three allocations fewer |
| **Lost:** a lone message is written by its sender, with no wake-up of the link's writer | A further 1 to 2%, on one thread or two. Switches fell from 2.8 to 2.5, but it puts a system call under its callers' locks |
| **Lost:** every message is | No gain, and a third more packets to doors |

[door-packets-direct.patch](door-packets-direct.patch) has those that lost, and applies to `c76175e2`. The guess had been that the writer's wake-up was most of what a second thread costs. It was a fifth of the switches.

Acknowledgements can't be held for the next request, since Linux sends one within 40 ms.

## What the door costs 16 shards

With 30 routers on 8 cores and 192 clients, a door's rate was 0.84 of that of direct clients, in the mean of twelve pairs that ranged from 0.73 to 1.02. A cluster's second sale was a fifth faster than its first, so the order was swapped.
One pair of sales in the same cluster may so show a third, or nothing.

| µs a request, at 3,500 a second; one run | Routers | Door | Client | Nodes | PostgreSQL | Cores in use |
|---|---|---|---|---|---|---|
| Direct | 367 | | 77 | 674 | 529 | 5.8 |
| Through a door, on all 30 routers | 416 | 63 | 55 | 657 | 611 | 6.3 |

Direct clients used 7.6 cores at 6,350 a second. So a further request costs about 630 µs, and **3.6 cores go to what doesn't grow with the rate:** rounds of the gates, heartbeats, and the routers' pings,
which are over half of their packets to nodes. Nodes sent each other about 16,000 packets a second in every run. The door adds 90 µs in front, and about as much in PostgreSQL, where longer transactions used more backends.
That is a tenth of the mean cost, but a fifth of a further request's. Nodes' cost for each request then seems to rise only because the rate has fallen.

**The target of 0.6 times one shard is missed,** and no door can reach it: nodes and PostgreSQL alone take 900 µs a request there.
