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
