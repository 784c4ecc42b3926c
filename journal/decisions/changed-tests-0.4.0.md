# Are the tests that changed since 0.3.1 as strict?

These verdicts are **a model's judgement**. The model wrote none of the changes. It read the changed lines of the existing tests, promises and rules from af828e42 to 6e0b1fb2, and did not run those tests. Of a deleted file it read only the tests' names.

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

## From 6e0b1fb2 on

These too are **a model's judgement**, of changes up to 4ef70bc6 that it did not write. It read the changed lines of every existing test, and ran only those that it then changed itself.

**No fault test had its limits, timing or seed eased.** Two had their workloads changed with the product: the restores and the rollback below.

| Change | Verdict |
|---|---|
| `seat/zonecheck_test.go` | Its two tests went with the seats' own pinging of routers. The new ones, and `zoneloss`'s, cover the same cases: no routers, one that answers, and one that dies late |
| The scrub's `isLocked` | Stricter where a lock is required, but a mapping that was partly resident counted as freed. **Restored:** `lockOf` is now strict both ways |
| A thread counts as full at 85%, not 60% | Changed on purpose. The test's first case moved from 0.5 to 0.8, just under the new threshold |
| `TestOnlyWhatCanShowADrawWaitsForIt` first calls `setval` | As strict. That makes each case's value unlogged, which is when it must still wait |
| `TestASequenceGivesNoValueTwiceAcrossAFailover` | Stricter. A further client uses up the logged values |
| Four refusals now use `SERIALIZABLE` | On purpose (rule 39). No test then gave a second shard to a `REPEATABLE READ` block that began with a write. **Restored** in `wideOnRetry` |
| `trust_test.go`, `state_test.go`, `apart_test.go` | On purpose: routers now repeat the DDL that these refused. Each case gave way to one that must still be refused, and two were added. `LISTEN` is now refused in code, so it has a round of its own |
| `code_test.go`: a block that only sets `search_path` | It now works, but no test compared that with PostgreSQL. **Restored** in `testDDLInCode` |
| `batches_test.go`, `classify_test.go`, `from_query_test.go` | On purpose: `pg_catalog.pg_constraint` hides guards, and the statements that left the lists now work. Each has a test of what it does |
| The control plane's tests pass `--use-spare-room` | As strict, and one requires the refusal without it |
| `dev restores` looks buyers up on replicas | The sale's index is now asynchronous, and only such lookups use it. A lookup with no watermarks asks every shard, so this could pass without that index. **Restored:** it first waits for them. The receipts' synchronous index is checked as before |
| The simulations | Their checks are the same. Routers now report silent zones, so each seed plays another history |
| `TestARollbackClosesListenersAndShowsConsumersNoNotification` first rolls back one node, not its zone | On purpose, since an old router now closes every listener. It requires the same |
| `requireEnd` in `wal/dir_test.go` | As strict. It assumed a record's size, and now asks PostgreSQL whether one ends there |
| The relay's, leases', upgrade's and host's tests; changed signatures | As strict or stricter |

| Rule | Verdict |
|---|---|
| 1, [logged values](logged-draws.md) | **One hole, now closed:** a table whose long name PostgreSQL had cut short. Partitions, identities, domains' defaults, triggers, rules and computed arguments are listed or untame. `setval` and `ALTER SEQUENCE` can't lower a page's position under a transaction that has drawn |
| 1, [each lease is a grant](../bugs/fenced-writer-reads-stale-rows.md) | No gap found, with release 0.3.1 in any of the three seats. No test on a real cluster strikes within those 50 ms |
| [21a](async-indexes.md) | No gap found in the listings, the deliveries or the watermarks. The SQL, sweeps and chunk moves were not checked |
| [38](notifications.md) | No gap found in the router, the decoder or the log. A door's bookmarks were not checked |
| [39](wide-transactions.md) | No gap found in how snapshots are taken and required. A failover amid such a transaction was not tried |

**G4** now allows an entry to be in the outbox, for an asynchronous index only. **B6** and **H25** promise more, and **B9** is new.

## From 5d5f9f6d on

These are again **a model's judgement**, of changes up to 9f8af2b1 that it did not write. It read every changed line of the existing tests and their harnesses, and ran only those that it then changed. It did not check the new proofs.

**No fault test had its limits, timing or seed eased, and none was deleted.** Three had their workloads changed, and come first.

| Change | Verdict |
|---|---|
| `TestAReplacedInstanceStops` replaces the active instance | No test then replaced a standby. **Restored:** it does both |
| The rebuilt zone's test first grows from one shard, and adds a router in zone b | Stricter: it allows no error outside a loss, and reboots with no control plane. But that router could serve its last step, which was to prove the rebuilt zone's. **Restored:** it is lost too |
| `TestAConsumerThatResumes…` begins with one shard | Stricter. Its second round adds a third shard, as before |
| The releases' `up` accepted a missing shard | **Weaker** for every test there, so a restore could have lacked one. **Restored:** only a cluster that asks for one shard may |
| The topology's test no longer refuses a lone shard's growth | On purpose, but nothing then validated that topology. **Restored** |
| Joins, lost joins and restores also run from one shard | Stricter. A lost join must now also put its reference table in doubt |
| `trust_test.go`, `classify_test.go`: two stored settings left the forbidden list | On purpose. They must still be refused in code, and three others took their place |
| `TestAShardJoins` compares `db_role_settings()` | Stricter. That includes the catalog's rows |
| `TestADefaultNamesOneObjectOnEveryShard` | Stricter. An expected failure became 18 refusals, and another form is now expected to fail |
| A link looks for losses only every eighth write; a long text is remembered by its digest | On purpose, and the verdicts are the same. A quiet link notices a loss later |
| `TestASeatThatLacksAnExtension` first makes a domain | As strict. That keeps `earthdistance` on the operator's list |
| The cold experiment's peer has 2 GB of `max_wal_size`, not 24 | It now checkpoints more often, which favours zoneproof. It still has four times ours |
| `awaitJudge` and `listMachine` wait for more; `stopSenders` moved; the simulation ignores a retry's notice; the door's rig; changed signatures | As strict. The simulation has no queues, so it doesn't check a retry's place |
| The differential tests' generator takes a grammar | As strict. It draws in the same order, so each seed gives the same statements |
| The new `TestGeneratedScripts` was narrowed four times | It keeps custom settings out of batches, inlines no `itself`, skips DDL under a spooled cursor, and accepts one more order of errors. [Its entry](testing-0.4.0.md#generated-scripts) gives each |
| The same model's change to `TestABusyShardsFailoverUsesWhatItsReplicasMadeReady` | [Its staging raced](../bugs/tests-raced-their-own-staging.md). No assertion changed, and one was added. No second reader has checked it |

**J19** is new. **P2**'s limit now says that an `UPDATE` which has waited for a row counts as having locked it, even if it changes none. That is PostgreSQL's behaviour, but a reader could have taken such a result for final.

## A second reader

These are **a model's judgement** of three changes that it did not write. It read each beside the test that uses it.

| Change | Verdict |
|---|---|
| `awaitJudge` takes the version from PostgreSQL, not from the node's status | Stricter. The status could still have the version from before the DDL, so a test could begin on the slow path. It reads beneath the node, and so changes none of its state |
| `TestABusyShardsFailoverUsesWhatItsReplicasMadeReady` keeps one link cut | Stricter. The seat is now surely behind when it crosses the fork, and the other must lead. The rows, the crash and every earlier assertion are the same |
| The releases' `awaitRestorable` reads the backups, not `status` | As strict about the restore: the deadline and the checks of rows are the same, and every shard must be in the survey. These tests no longer show that the moment in `status` can be restored. Those of `internal/backup` still do, for this build |

## From 456012ec on

These are **a model's judgement**, of changes up to b2c9046a that it did not write. It read every changed line of the existing tests and their harnesses, and ran those that it then changed.

**No fault test had its limits, timing or seed eased, and none was deleted.**

| Change | Verdict |
|---|---|
| `TestNewFeaturesThroughAnUpgradeARollbackAndARestore` lost its expected failure | `upgrade` now halts there, and two new tests require that. A rollback by hand still ignores stored settings, which the manual says and **no test now shows**. The rest is stricter. Its query for the asynchronous index names that index, since release 0.4.0's data has others |
| `TestOnlyPlainDDLLeavesItsBackendToOthers` | As strict, after its second change. A spent backend must have ended, and a stream must get a kept one, though not the very next stream. The node ends a backend before it replies, so that check has no race |
| `TestADefaultNamesOneObjectOnEveryShard` | Stricter. It has 18 more refusals, and its expected failure is now a refusal in `TestCodeTakesNoNumberForAnObject`, which expects another form to fail |
| The scripts' grammar grew, and a third of the scripts read replicas | Each seed now gives another script. A `DO` block's DDL got an `ELSE`, to stay clear of [a bug](../bugs/read-only-block-fails-for-a-branch.md) that has its own expected failure |
| Their judge takes any error where stock PostgreSQL timed out on a lock | **Weaker**, since the cluster may rightly give the error that would have followed. **Partly restored:** an internal error is wrong again |
| It skips PL/pgSQL's error for an old plan, and lets a replica miss a lock | Weaker only where one PostgreSQL has no one answer, or on replicas, which no script read before |
| It asked both stock databases at once | **Undone.** Commits that notify share one lock across databases, so a timeout of 20 ms could end a script early |
| Every kind of step must be compared once | That had come to rest on one savepoint's step. **Mended:** while a kind is missing, up to four more scripts are drawn. The first four always run, and the requirement is the same |
| The dashboard's password file and the chart's marks have a byte order mark, a tab or a carriage return | Stricter for those. No case of the former has a plain file now, but `TestSettingsAreReadAsWrittenOrRefused` reads one by the same function |
| Cases added to the tests of restores, upgrades, joins, rights, savepoints, snapshots and wide transactions; the releases' `candidates`; the session's fields; changed signatures | As strict or stricter |

## Replicas that the asynchronous index's test took for fresh

This is **a model's judgement** of 218e0a02, which it did not write. `showsTransfersWhole` had failed once on a busy machine, when a lookup gave no rows.

**The test was wrong, and the new one is as strict.** Its reader was new and had no token, so it could lack both the first row and the commit (D1). It now sees that row first, and may then not lose it (W6).

| Trial | Old scene | New scene |
|---|---|---|
| The reader's replica is cut off from its primary just before the first row | No rows in 3 of 4 rounds, within 0.3 s of the cut. A read by key then lacked the row too | Right in all 4 |
| The same, on the parent of dc5f50dd | The same | The same |
| `ConfirmReplicas` always passes | Torn in 223 of 228 rounds, and in all 19 scenes | Torn in 206 of 216 rounds, and in all 18 scenes |

So dc5f50dd is not the cause. It changes only reads that have left the replicas, and those ask every primary. Holding back replay alone gave no empty answer after the commit:
a replica that has received one is not calm, so the read moves to primaries.

**`outlivesAStuckKeeper` had the same flaw.** A new reader that had seen one shard's row had to count an older row of another shard too, and replicas keep no such order. With that shard's replay held back,
it failed in both of two runs. The reader now sees both rows first, and passed both. If `Demand` leaves out what a session has seen, the old and the new scene each fail in both of two runs.
This change has had no second reader. The package's other assertions rest on a token, a session's own writes or reads, an age of 5 s, or primaries.
