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
