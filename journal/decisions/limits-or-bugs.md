# Which known issues are limits, and which are bugs

**The problem.** Release 0.3.1 listed 63 known issues. A reader could not tell a bug that awaits its fix from what no database can do, and about half of that release's late bugs came from
fixes that chased the second kind: more detection of lying disks, and imitation of orders that PostgreSQL doesn't promise.

**Options.**

| Option | Result |
|---|---|
| Keep fixing | Turns, ties and rounding already take about 680 lines, and each entry records a regression. The ledger's edges alone make five entries. |
| Close whatever stock PostgreSQL does too | Rejected. It would close four entries that our own promises rule out. |
| **Close an entry only if no fix is possible, or if stock PostgreSQL does the same and no promise rules it out** | Kept. Its test stays, under `knownbug.Limit`, and fails if the behaviour changes either way. |

One review gave each entry a verdict. A second, which had given none, checked each against [the list of promises](../../docs/promise-list.md) and looked for a cure. The verdicts are model-labelled.
The second review ran the stock cases for reads, triggers, draws and subqueries again. For the other rows marked "stock", it relied on the first review's runs on PostgreSQL 18.6.

## Closed

| Entries | Why | The nearest promise |
|---|---|---|
| `query-reads-a-stale-page`, `lost-writes-that-no-ledger-sees`, `vacuum-spreads-a-lost-commit`, `stale-page-kills-index-entries`, `write-spreads-a-page-that-differs` | Stock. A zeroed page gave 774 of 1,000 rows, and each other fault reached a standby | P1 always assumed that disks keep what they sync. A11 states its limits |
| `shards-restore-tears-a-transaction` | No fix. The part was only on the lost disks, and later commits have read the other parts | P1 ends at one zone |
| `losses-that-no-process-can-see` | No fix. Every byte that is left is as after a power cut or a true vouch | P7 states it |
| `vouch-sets-sequences-back` | Stock. An old standby that was promoted drew 1 after 100 | H7 covers failovers, and not lost writes |
| `lookup-misses-restored-rows` | No fix. A router could learn of the loss only by asking every shard before each lookup, against A4 | G1 holds for the history that the router knows |
| `second-vouch-lowers-positions`, `slow-clock-barred-earlier-moments` | No fix. Two histories leave the same files | The rules' preamble names the clocks |
| `restore-has-a-later-setval` | Stock gave 1001 after a later `setval` to 1000. With several shards no fix is possible. It leaves a gap, never a repeat | PostgreSQL allows gaps |
| `concurrent-commits-in-two-orders`, `replicas-block-grows-stale` | Stock, on a standby | P3 and the contract state both |
| `limits-of-the-stream` | Stock drops a late slot. Four bytes don't say whether they are an object or a number. Two that were closed with these proved curable: [another shard's position](../bugs/shard-takes-another-shards-position.md) is now refused, and [a move changes no plain number](../bugs/move-keeps-a-shards-oids.md) | P5 states the retention |
| `after-triggers-draw-out-of-order`, `write-draws-before-its-defaults` | Stock. One `UPDATE` fired as 312 and as 123, and one `INSERT` drew abab or aabb, by its plan | H13 covers an insert's own serials, which do rise |
| `order-of-copies-splits-subquery` | Stock. In parallel plans a view's sum differed from itself in 20 of 20 runs | H1. It is open again, since PostgreSQL runs no `UPDATE` in parallel |
| `serials-fall-between-routers` | No fix. Two inserts that share no process can't be ordered without a message, and waiting for one breaks A4 | H22 |
| `replaced-routers-sessions` | No fix. A dead router and a paused one look alike, so any list is wrong for one. To fail would hide every session during a zone's loss | W27 |
| `dump-drops-xml-declarations`, `load-changes-defaults`, `load-reorders-foreign-keys` | Stock `pg_dump` does each, with no warning | L8 |
| `resumed-load-skips-truncated-rows`, the deleted partition | The operator deleted those rows. A script that is run in two halves does the same | L9 |

## Where the second review disagreed

Stock PostgreSQL does each of these too, but a promise of ours rules it out. They stayed [known issues](../../README.md#known-issues).

| Entry | Promise | A cure, and why it was not built |
|---|---|---|
| `import-passes-the-shutters` | L15: the two sides never both take writes | Refusing a cut-over without a superuser would shut out every managed source. Since narrowed: a superuser's later deletes are refused, and the command names the tables that a job could have written |
| `load-runs-other-roles-code` | K2: users' code never runs with privilege | Since fixed: a load stops at such code, and goes on with `--accept-code` |
| `faults-in-turn-stop-the-stream` | P5 | See its entry |
