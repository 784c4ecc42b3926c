# Are the tests that changed since 0.3.1 as strict?

These verdicts are **a model's judgement**. The model wrote none of the changes. It read the changed lines of the existing tests, promises and rules since af828e42, and did not run those tests. Of a deleted file it read only the tests' names.

**No fault test on a real cluster had its limits, timing, workload or seed eased.**

| Change | Verdict |
|---|---|
| Renames: WAL transfers, the election's advisor, the mutations' patterns | As strict. The simulation has one more mutation, for rule 9 |
| Expected failures that now assert the right answer or a refusal: late snapshots, drawn keys, `REINDEX`, constraints after a restore or a vouch, `load`'s settings, oids in rows, leases | Stricter |
| The simulation's refused rewind waits 2 s | It follows the seat. Its checks are the same, but each seed now plays another history |
| Deleted: recalls of locks, old routers, unmigrated shards, rollbacks past a move, rolling upgrades from 0.2.0 and 0.3.0 | They went with their code. New tests require that such a release is refused, and all releases' data is still opened |
| The pinned bytes of the wire and of heartbeats | As strict for 0.3.1, the only release that is spoken to |
| `currval` and `lastval` in code give 0A000 for 55000; a key from a subquery beside a default that reads a table is refused | As exact, but **the product does less**: code that caught 55000, and some inserts that worked, are now refused. The test of a moved session's draws went with that state |
| `testGatheredUnchecked`: five statements were narrowed, or now require 23514 | **Weaker**. They gave PostgreSQL's answer for values that break a `NOT VALID` check, and now fail, in exchange for right types. Restoring them would need that fix undone |
| Over 20 entries went from `knownbug.Expect` to `knownbug.Limit` | The same symptom is required, but the test passes where it was skipped. **None of these was fixed.** They were known issues, and most now count as limits |

## Promises and rules

No promise was removed or renumbered.

- **A20, L10, L12** name other tests, and say the same. **L13** is unchanged.
- **N9** barred a rollback to 0.2.0 after a move. It now bars any to a release before the previous one, which includes that case.
- **E12** is unchanged, but [a fix](../bugs/key-drawn-before-the-tables-lock.md) breaks it: a planned failover can give 40001 to a `COPY` that has drawn serials. That is a known issue with no test.
- **The assumptions** gather the limits of P1 and P2, and add some that were known issues: sound memory, a second vouch under a clock that went back, a later `setval` in a restore, another shard's position, and plain numbers in `oid` columns.
  The product is no worse there, but the promises now claim less than their old text did.
- **Rule 1**'s [long leases](../bugs/fenced-writer-reads-stale-rows.md), **rule 9**'s [rewind](second-zone.md#the-new-rule) and the [causes of commits](backups.md#causes) each have a proof. The model found no gap in the first two, and did not check the third. Rule 10 gained only headings.
