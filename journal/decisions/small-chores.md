# What sixteen shards still spend

## Problem

On four cores, 16 shards served half of what the first working version did. Switching off the zone watch, lag probes, load samples and most rounds of the gate had gained only a tenth.

## Part of it was the benchmark

`scripts/time-sale` moved the supervisor to the generator's cores, since that held the delay proxy. A large cluster now runs the proxy as six further processes, which stayed on the servers' cores.
They took 8% of those, and every packet between zones waited for its turn there. The first working version has no such processes. The script now moves them too.

## Where the time goes

These are shares of the servers' four cores, with 96 clients, on a busy AMD EPYC virtual machine. The first two columns are a new cluster's first 7 s, and the last is a later part of a longer sale.

| % | 16 shards, `6dbc95c` | 16 shards | 4 shards |
|---|---|---|---|
| Clients' backends | 24 | 25 | 24 |
| Replicas' nodes | 22 | 23 | 17 |
| Primaries' nodes | 18 | 19 | 18 |
| Routers | 12 | 12 | 22 |
| Sending, receiving and replaying WAL | 11 | 6 | 7 |
| The nodes' own backends, and those that have ended | 9 | 13 | 6 |
| Idle | 3 | 2 | 6 |
| Requests a second | 2,889 | 2,204 | 3,137 |

The shape has not changed: each kind of process does about a third more for a request. No function of ours takes 2% of the whole by itself.
At only 300 requests a second, 16 shards still use 1.9 cores in their first minute. So about two fifths of four cores go to what doesn't grow with the rate.

## Kept

Both were measured with 30 routers on five cores, in two runs each, as shares of all samples.

| | Before | After |
|---|---|---|
| Routers' TLS handshakes | 5.6%; 5.4% | 2.6%; 2.4% |
| Listing PostgreSQL's children | 0.40%; 0.38% | 0.05%; 0.04% |

**Handshakes.** A router whose lag is over 3 ms compares itself with up to eight others each second, on a new connection for each. On full cores every router does. But it steps aside only if all are
clearly quicker, so one that isn't settles the matter. A routine comparison now asks one first. The first comparison, and any after bad news, still asks all at once.
Asking up to four in turn gained little more (2.4%; 2.1%). Kept connections would remove the rest, but need a new protocol.

**Children.** A node lists them five times a second, for its own part of the machine's load. That was up to a third of a quiet node's profile on a host that withheld CPU, apparently spinning on a lock of the kernel's.
To list them every few seconds would count new backends as another's load. Instead the node reads the postmaster's CPU clock, which must move for a child to come or go.

## Not kept

| | Of four cores | Why not |
|---|---|---|
| A node counts as idle under 1% of a core, not 3%, and so collects less often | 1.5% | It costs each quiet node 7 MB |
| [Prepared statements](small-chores-prepared.patch) for the checks of replay and damage | 0.7% | Too little for a second way to query. The patch applies to `82c59735` |
| Polling less for indexes that run code | 1.2% | Commits rely on it |
| Fewer trial logins | 1.1% | Damage would be found later |
| Not encoding the unchanged part of a heartbeat | 1% | Finding it unchanged costs about as much |

**A wrong guess:** that starting backends was most of a short sale's gap. About 215 ran, against the first working version's 150, and they took the same share.

## Result

    taskset -c 0-7 scripts/time-sale BINARY 16 4 --lookups 0 --duration 6s

The builds ran side by side on a 32-core AMD EPYC virtual machine, beside a third cluster. The host withheld much CPU from the first run.

| 16 shards, requests a second | `6dbc95c` | `ae5fffdc` | Ratio |
|---|---|---|---|
| Healthy | 1,724; 2,535; 2,898 | 1,314; 2,262; 2,250 | 0.76; 0.89; 0.78 |
| With a zone down | 2,561; 2,710; 3,144 | 2,237; 2,407; 3,066 | 0.87; 0.89; 0.98 |

That is not a gain from a half to 0.8. When the ratio was a half, the first working version served 4,200 and 0.4.0 served 2,100, so it is mostly the older build that was slower here.
The changes above come to a few percent, and 0.4.0 was not timed with the mended script.

What stands in the way is still [a wake-up for each step](wake-ups.md), in 48 nodes and their PostgreSQLs that can share none.
