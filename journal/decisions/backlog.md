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
