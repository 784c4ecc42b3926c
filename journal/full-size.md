# The way to 256 shards on separate machines

[docs/scale.md](../docs/scale.md) has the results. These are the bottlenecks in the order that they were met. Each figure is one
run of the mixed sale on AMD EPYC virtual machines, whose traffic goes through a tunnel that runs on their own cores. CPU per
request includes that tunnel. The code changed between the runs.

## A verdict from many machines

At a million requests a second, one machine can neither make the load nor hold the history, at about 480 bytes a request.

| Choice | Options | Why this one |
|---|---|---|
| Who buys what | Events of its own for each machine, or all machines on all events | With its own events a machine needs no other's clock, but then no two machines ever race for a row. All share the counters. Only seats are divided, since buyers on different machines would otherwise keep choosing the same one. |
| Clocks | An offset with a bound on drift, or only what probes prove | A paused virtual machine can break any bound on drift. Probes cost resolution: they were 7 to 23 ms apart on average under load, and a failover's stale reads would be hundreds of ms old. |
| The stream's audit | The copy of all rows that one machine keeps, or digests | The copy grows by 180,000 rows a second. A sum of hashes for each event doesn't, but names only the event that differs. |

## 1. The hottest row, at 16 shards

With 3.9% of requests on one event, 30,000 a second had a p99 of 45 ms and 50,000 one of 719 ms, while the nodes' machines were
69% busy. That is 160 interactive checkouts a second on one counter, each of which holds it for a round trip to the client. The
default skew gives the hottest event over a tenth of any sale, so no number of shards would carry the peak. `--headliners`
flattens the top. With 0.85% on the hottest event, and larger pools, the same machines held 90,000.

## 2. Every session asks shard 0, at 256 shards

96 machines for nodes, 30 routers and 18 load machines, with 8 cores each. In the first quarter of a second of a sale at 540,000
a second, 446 requests were served. Shard 0 failed over with no fault, once in that sale and twice in the next, which ended in
`FAIL` with 31 statements unanswered for 10 s. Its node's log showed about 1,000 open streams for each router.

The sale's set-up runs DDL, which empties the routers' caches of descriptions. Each of up to 9,000 sessions on a router then
prepared its statements, missed the cache, and asked shard 0. With three routers that had been a hiccup. Now one session asks,
and the others wait for it, for 750 ms at most, since it may be stuck behind a lock.

## 3. The routers' network

With the caches kept warm, those machines served 470,000 interactive requests a second of 540,000, and no more. Nodes, routers and
load machines were all about half idle.

| Guess | Evidence |
|---|---|
| Wrong: that the stampede was all of it | The ceiling stayed when the caches were warm. |
| Wrong: that a router's cost would carry over from 16 shards | It rose from 124 to 239 µs a request. |
| The tunnel | It has one thread for each machine. Under more load still, that was over 90% busy on 12 of the 30 routers, whose median round trip had grown to 14 to 24 ms. Most of the others were half idle, probably because load machines had left them after failed health checks. |

At 16 shards a link between a router and a node carries many requests in a packet. At 256, a router's 16,000 requests a second
are spread over 512 links, so nearly every message is a packet of its own. Lingering can't help, since a link carries a message
only every 20 ms or so.

| Option | Taken |
|---|---|
| More routers, on smaller machines | Yes: 87 with 4 cores, in place of 30 with 8. |
| Pipelined checkouts, which take one round trip for four or five | Yes. At 16 shards they also cut a zone loss's longest stall from 1.9 to 1.1 s, because the backlog drains sooner. |
| One link for each router and machine, in place of each router and node | Not tried. It needs a process in front of a machine's nodes, which all of them would depend on. |

Two loops made a full network fuller, and both were changed without being measured alone. A link whose round trip was over 20 ms
was pinged every 50 ms from both ends, and now once a second. And a load machine refilled its pools to all returning routers at
once, and now three at a time.

## 4. CPU that the hosts withhold, at 64 shards

33 machines for nodes with 8 cores, and 24 routers and 11 load machines with 4. They held 270,000 pipelined requests a second,
which is the peak's share, through the loss of a zone. But the hosts withheld 44 cores from the nodes while these used 106, and
from some machines more than they let them use. Checkouts took over 2 s before the fault, and up to 32 s after it.

Less load is no cure. At 180,000 a second the nodes still used 96 cores, since batches shrink as load falls, 43 were withheld, and
a checkout took 1.7 s before the fault. So the full-size run began at the peak, and not below it.

## 5. Two zones, at 256 shards

The peak held on three zones and not on two, so the faults were run at two thirds of it. Throughput then held and the tail did not.

| Seen | Cause |
|---|---|
| Every load machine's backlog rose alike on two zones, from about 500 requests to about 3,000 | Some shards were slower than their load. They were not identified, since a report has no waits by shard. |
| A few load machines had three to five times the others' backlog, and the fewest routers | They were among those that lost the most CPU to their hosts. They failed their own health checks, and dropped good routers. |
| At the peak, 27 s after a heal, a load machine still had 55 of 87 routers | Refilling three pools at a time was too cautious: that is three handshakes at once, over a full network. `--connections 20` in place of 64 brought the return down to 20 to 45 s. |
| Nothing could be learned from the nodes' logs before their last power cut | Logs are not synced, and were on the disks that lost their unsynced writes. |

The build predates the fix of a fault by which a starved node or load machine could hang a connection (`Stop pgconn's reader before
taking over its socket`). Whether it struck is not known. No statement went unanswered.

Left to try, in this order: hosts that withhold no CPU; waits by shard in the report; a quicker refill; and counting the time that
a node waits for a core when it fits its threads, since one that is starved looks idle and keeps a single thread.
