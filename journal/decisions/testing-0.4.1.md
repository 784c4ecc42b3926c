# What the first fixes of 0.4.1 cost, and how they were tested

## Cost

e48385d0 and 11a92a75 ran alternately, four times each, on a quiet 32-core AMD EPYC. The sale was `taskset -c 0-15 scripts/time-sale bin/zoneproof 4 8 --duration 10s`.
The rest was `pgbench` through the door of two shards, with 1 ms between zones. Each figure is a rate for one second.

| | 0.4.0 | 0.4.1 | Judgement |
|---|---|---|---|
| The sale's requests | 8,204; 8,064; 8,889; 9,419 | 9,035; 9,127; 8,920; 9,252 | No cost shows |
| The same with a zone down | 9,458; 8,864; 9,933; 9,957 | 9,748; 9,850; 9,451; 10,210 | No cost shows |
| Calls of a function that writes an unsharded table, from 16 clients | 1,454; 1,413; 1,457; 1,578 | 1,373; 1,362; 1,406; 1,391 | 5% fewer, for the audit of scans |
| Pairs of `ALTER TABLE` | 2.00; 1.86; 1.86; 2.16 | 1.79; 1.71; 1.94; 1.93 | Perhaps 4% fewer; the ranges overlap |
| Logins of one client, each with a query | 85; 82; 94; 87 | 68; 66; 73; 73 | 2.7 ms more for each, to confirm the catalog |

The fixes were timed only together. A stall through a zone's loss was not timed, nor a database whose indexes run users' code.

## Testers

Three independent testers took 0.4.0 while the fixes were written: its core under faults and overload, its clients, and the operator's tools. They found 20 bugs.
Four more then took the fixes, and found 17. Most of those were caused by a fix, or were a form of its bug that it had missed. The fixes that followed them have had no tester.

| Record | Size | Result |
|---|---|---|
| 0.4.0, five runs | 174,303 transactions, 85 scenarios, with true vouches, wrong wall clocks and frozen replay | No acknowledged write was lost. Two closed listeners, and 36 errors in planned failovers under wrong clocks, were not traced |
| 8319e54f | 43,006 requests, 14 scenarios, 16 moves and an added shard | No loss. One complaint looks like [a known bug of listeners](../bugs/listeners-position-is-guessed.md). All 90 planted lies were found, one only under another promise |
| 0b0e396a | 24,277 requests, 11 scenarios | Clean |

The last two did not reach cached reads, stale replicas, backups, upgrades, wrong clocks or vouches that lose writes.

## Leads that nobody has followed

- `now()` once went back 2.5 s with no 40001, when a primary's clock was set back during a request.
- One run with a hot row had a failover with no fault.
- The check of mapping files may pass over DDL that began earlier and commits later.
- A `setval` in compiled code, or in an expression that DDL evaluates, is not seen, and so may still run twice.

## The work on speed, and the fixes beside it

CI refused all of the work above for one expected failure, `TestAListenerOutlastsTwoRestartsBesideACutOffSeat`, whose race went the other way. Its bug is now fixed, and it is an ordinary test.
Thirteen other tests with expected failures were run four times each on two busy cores, and none changed its result. One that could have is now made to wait.

One independent tester took the later fixes of wrong answers, and found six bugs in them, none a loss or a wrong answer. Five were fixed, and [one in part](../bugs/rewritten-triggers-needless-errors.md).
Another took the changes for speed, and found [a needless refusal](../bugs/deadlock-searches-hold-up-prepared-parts.md#a-failed-attempt), which was fixed, and [two](../bugs/slow-holder-lifts-a-crowds-deadline.md) long [waits](../bugs/starved-seat-is-the-only-winner.md). A reader found [a gap in a proof](../bugs/condemned-run-has-unlisted-children.md).

| Record | Size | Result |
|---|---|---|
| d7df8f6a | Not noted | **The checker failed it.** Three complaints about moves and three about listeners look like what a vouch allows, and the first three were not traced. One connection was closed during a cut, probably at a door's known limit |
| 50ba3724 | 32,434 entries, 19 scenarios | Clean. It had no starved primary |
| Starved handovers, most with a second fault | 23, with 61,000 confirmed writes | None was lost |
| Overload with failovers | 34,270 refusals | None was applied |

Nobody tried a power cut while a starved primary's old processes exit, or searches for deadlocks through a failover.
