# Simplifying before 0.4.0

**Problem.** Five types had over 100 methods, so any of those could change any of the type's state.

**Decision.** Move code, and change no behaviour. A group of methods left its type only if it has one job and state of its own.
Locks are taken, and files made durable, in the same order as before.

| Type | In 0.3.1 | Before | After | What left it |
|---|---|---|---|---|
| `seat.Seat` | 130 | 141 | 131 | `limiter`, and `halter` for one handover |
| `election.Machine` | 164 | 108 | 108 | Nothing since its [preferences](preferences.md) |
| `fleet.Fleet` | 111 | 117 | 107 | The loops of `catalogs` and `contact` |
| `txn.Coordinator` | 102 | 109 | 100 | `snapshots`, and the questions of `unheard` |
| `bench.trial` | 76 | 93 | 93 | Nothing |
| `plan.Plan` | 79 | 82 | 82 | Nothing |
| `postgres.Instance` | 98 | 103 | 78 | `rebuild` for a folder that fills from the primary, `rewind` for one rewind, and `symptoms` |

The counts are of methods that a type declares. `snapshots` and `symptoms` are embedded, since other packages' interfaces name their methods,
so callers still see those nine. Most of the new types point back to the old one: they show who owns some state, but don't hide the rest.

## Repeated and dead code

Four pieces of logic now stand once: the framing of a value in the protocol, which had four copies; the walk through a stretch of WAL; the loading of
a cluster's authority; and the body of a command that starts a temporary cluster. The other long repeats are mostly imports, fields and error checks.
The stored data of each release repeats on purpose.

`deadcode` finds no function that neither the program nor a test reaches. It finds one of the product's that only a test calls, `door.Secure`.

These changes deleted 552 lines of Go and added 613, most of them moved. So the product did not shrink: without tests it has about 190,700 lines, and 0.3.1 had 177,500.

## Not done

- **Savepoints, the sweep of global indexes and the comparison of maps after a vouch** each have one job, but next to no state outside the transaction or the fleet.
  A type for each would only lower the count.
- **The rest of `Seat`** shares the election's machine and its lock. To part that changes locking, which needs more proof than a compiler's.
