# What stops a node at 260 µs a request

**The target is missed.** At 4,220 requests a second on each of two shards, with a zone down, nodes' machines take 350 to 450 µs, much as [before](turns.md). This entry has a profile of the whole machine, kernel included, and what each part could give.
The median checkout has not halved either. It passes the gate [once](settled-reads.md#what-a-sale-asks-of-the-gate), and the rest of its time is crossings and waits for a core.

## By process

These are µs a request, on a shared Intel virtual machine, with zones 2 ms apart. Each column is one run.

| | 4,220 a second, a zone down | 1,200 a second, whole |
|---|---|---|
| Primaries' backends | 129 | 138 |
| Primaries' nodes | 89 | 164 |
| Replicas' nodes | 56 | 162 |
| Replicas' backends | 29 | 54 |
| Nodes' own backends, mostly the barrier's flush | 18 | 53 |
| Sending, receiving and replaying WAL | 12 | 70 |
| Decoding | 7 | 15 |
| All | 350 | 659 |

At the lower rate nearly every commit has a round to itself, which costs 1.1 ms: a third of the whole. Only waiting lowers that, and [a fleet](fleet-time.md) is limited by its waits.

## A primary's backends

`perf record --call-graph dwarf` took 3,752 samples of twelve backends.

| Ours | % | What stops it |
|---|---|---|
| The outbox's row | 10.4 | It is an `INSERT` from PL/pgSQL. A quarter of that was setting up the wrapper of `pg_current_xact_id`, which is **gone** |
| The guard | 9.3 | PostgreSQL reads a constraint anew for each statement. SHA-256 is a quarter of it |
| Levels and the tag, with their portals | About 13 | Each is a `SECURITY DEFINER` function that hashes the node's secret, since the client's role may do neither |
| The clock in a trigger | 2.6 | Its expression is set up anew in each transaction |
| The bound on a row's size | 1.4 | Its condition is read anew for each statement |

With all of that gone, a request would cost 48 µs less, and still be over 300.

| Not built | Estimate | Why not |
|---|---|---|
| Read levels as the client, with no function, and fall back on a null | 1.5% of a request | Each twin would need a grant, and one that was never set reads as null too |
| One call for the tag and the levels | 0.7% | Only half of checkouts have both in one request |
| Emit the tag by an alias in a schema that nobody may use | 1% | Dumps, listings and release 0.3.1 would each meet a new schema |

## A node

No function of ours has 2% of a primary's node. By what calls it:

| | % |
|---|---|
| Transactions' streams, of which a third is the backend's socket | 32 |
| Reading routers' links, and decoding and admitting requests | 14 |
| The relay and the ledger | 10 |
| The change log | 8 |
| Go's scheduler and its monitor, and growing stacks | 10 |
| Writing to routers | 6 |
| Groups of reads | 4 |

A request already has no state for levels, pauses or obligations unless it needs some. `Server` had 118 methods, and now has 54 and ten parts that keep their own state. A `job` had 119, and now has 64 and five phases (`phases.go`). That was for the reader, and saves no time.
