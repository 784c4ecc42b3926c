# Are the tests that changed since 0.4.0 as strict?

These verdicts are **a model's judgement**. The model wrote none of the changes. It read the changed lines of the existing tests, promises and rules from e48385d0 to 8319e54f, and did not run most of those tests.

**No fault test on a real cluster had its limits, timing or seed eased.** Three have another workload, and one model test has a weaker check.

| Change | Verdict |
|---|---|
| Expected failures and limits that now require a refusal or the right answer: `load` and other roles' code, a superuser's delete after a cut-over, another shard's position, numbers in `oid` columns | Stricter |
| Three tests that skipped themselves when their timing missed now try again, and fail after eight misses (`devtest.Stage`) | Stricter. No failure is tried again |
| The workload of `loseSlot` leaves the primary no slot to lend | As strict. It keeps the old tests on the path that they were for, and new ones cover the lending |
| The workload of `TestTheStreamOutlastsATransactionThatCrashesItsWalsender` goes around the node, which now refuses it | As strict. `TestATangledDeleteCrashesNoWalsender` moved to the node, requires the refusal, and then decodes the slot |
| The workload of the door's tests has no autovacuum of one table | As strict. A vacuum fails `LOCK NOWAIT` on any PostgreSQL |
| The WAL's tests start over if PostgreSQL has put a record among theirs | As strict. Only the staging repeats, and the ends must still be exact |
| Deleted: WAL transfers with 0.3.1, protocol 5, features that were refused beside 0.3.1, a rollback's checks of stored settings and growth | They went with their code. New tests require that no upgrade leads to that release, and that it admits no role whose limits it would ignore |
| The upgrade's tests of features and listeners run beside 0.4.0 | As strict. They require an answer where 0.3.1 gave a refusal |
| A forged role in a door's bookmark is adopted, and no statement or right may pass | As strict. The old refusal came only from the fake catalog's revision |
| `fence_deferred` and `sharded_reads` left the functions that clients may call, and one that only reads joined them | As strict |
| Moved `oid` columns have a comment | As exact, but **the product does less**: without it, a move that used to translate the number stops |
| The generated scripts have a second mix | The plain scripts keep their seeds and rules |
| `TestMovesKeepToRule11UnderAnyLosses` caps only moves whose shards have both other seats, and only when one begins | **Weaker**, as the product is: [more than `--moves` can be under way](../bugs/zone-lost-during-a-move.md). The old cap was the bug's cause. The checks of rule 11 itself are the same |

## Promises and rules

No promise was removed or renumbered. Two assumptions went, about positions and `oid` columns.

- **Rule 11 is weaker.** A shard with no primary can have a second move, at an operator's word. [Its entry](../bugs/zone-lost-during-a-move.md) has the argument.
- The other rules only gained conditions or refusals. [Anchors](backups.md#anchors) and [positions](stream-eras.md#shards-apart) have new proofs.
- **A failover hides less.** A statement with dynamic SQL that it catches gets 40001, since that [might have called `setval`](../bugs/setval-runs-twice.md).
- **A door leaves a hung router later,** after up to 2 s, if that [owed many answers](../bugs/door-swings-a-crowd.md).
- **[The audit of scans](auditing-scans.md) refuses some right programs** that 0.4.0 ran. Those are [an open bug](../bugs/audit-refuses-traced-code.md).
- **N9** names another test, and covers one more release.

## The later changes

These too are **a model's judgement**. It wrote none of the changes, and ran nothing. It read the existing tests from 8319e54f to 57139538, with the expected failures that came and went between those, and the manual from e95009e2.

**No seed changed. One fault test has a longer timeout, and three checks are weaker.**

| Change | Verdict |
|---|---|
| `TestThePreviousReleaseUpgradesUnderASale` repeats one read after [one error](../bugs/merged-read-forgets-its-lost-replica.md), on a router of 0.4.0 | **Weaker** for that release, which can't be mended. This build's routers get no second try, and the sum must be exact |
| The test of rights accepts "its disk has data" from `backup restore-shard`, if the seat then leads | **Weaker.** The command need never report success, and no entry says why its answer was lost. The check of rights is the same, and the backups' tests still require success. Its author then narrowed it to a try that follows a lost answer, and [wrote down the cause](../bugs/restores-lost-answer-fails-a-test.md). That was not read again |
| The check of known issues reads the README, and spares those under "No test yet" | **Weaker.** A bug with a known cause used to need an expected failure |
| A move whose backend is stopped, beside `SKIP LOCKED`, has `max_hold` of 5 s and not 2 | As strict, though **its timing changed**. The 2 s could run out before the fault was made. The step is still given up, and the checkout must wait longer for the same row |
| The test of a lagging router reads a neighbour's session, and not another router's | As strict on the `REVOKE`. That part no longer covers another router's list |
| Expected failures that now require the right answer: listeners, replaced routers, a zone's margin, consumers' codes, `pg_dump`, comments, a lone shard's triggers and policies, a batch's times | Stricter. The batch sleeps 0.5 s and not 3, and any step back fails it |
| Those that now require a refusal: `tcn`, a dynamic `NOTIFY`, materialized views of statistics or sharded tables, a write of a view's subquery | Stricter, but **the product does less**. The read of that view is still expected to fail |
| The one of a partition's bound requires that `status` names it | As it asked before. The shards still differ, so it is a known issue again |
| `TestACommitThatQueriesCannotSeeYet` frees the commit after 1 s, and requires that `LISTEN` waits | As strict. The old staging waited for the snapshot that is now held back. A read that got no core for that second would pass unproved |
| `TestAQueueThatIsTooLongRefusesEarly` became two | Stricter in its limit, 6 s for 8, at 2 and 10 times capacity. Its own load, of 4 times that then stops, is gone. One burst is still expected to fail |
| `TestTheBusierShardOfAFullMachineIsNotRefused` says that the machines are full, and its neighbours have a new interface | As strict. That is the fix's input, and no bound changed |
| The change log keeps its floor through a restart, and loses it with a torn mark. Two listings skip the mark | Stricter |
| More cases or checks: mappings, dumps, loads, tickets, a lost zone's machines, a rollback's floor, a role made in its transaction | Stricter |
| A log line's text, a query that names its table, helpers' arguments, `SHOW role` and the routers' verdict in the models | As strict |
| Clients may call `show_stored_queries` | As strict. It only reads the catalog |
| The benchmark `slow-shard` pins all three seats, and `time-sale` moves the delay proxy off the servers' cores | Their figures don't compare with earlier ones |

### Promises, rules and known issues

- **Rule 5 has a second way to stop PostgreSQL,** which the manual now gives. Its proof matches the code, but for [a listing that can fail](../bugs/condemned-run-has-unlisted-children.md), which has since been fixed.
- **Three known issues were removed too soon,** and are back in narrower words: a policy's ties, an old partition's bounds, and mapping files. For the first two, what is already stored only gets a warning. One refusal beside a hot row is listed as not reproduced.
- **W13 gained an exception,** for positions from an earlier release.
- Rule 38 lost its sentence on routers of 0.3.1, whose code had already gone.
- **E13 holds less often** while most machines are full, since the busiest shard is then not refused. The page on queues says so, and the promise doesn't.
- **Some things take longer.** A primary that hangs on full cores is replaced after 2 s in place of 0.35, and a deadlock through a crowd is looked for after 2 s in place of 0.5. Past capacity, the oldest requests lose their places.
- What 0.4.0 stored stays as it is: a materialized view's figures, rounded boxes, and functions that it damaged or didn't rewrite.
