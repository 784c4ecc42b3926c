# What became of the losses and wrong answers that 0.3.0 was known to have

A review of that release numbered 37 of them. "Partly" means that a narrower form stays open. Each link has the cause, and what was tried.

| | Bug | Verdict |
|---|---|---|
| 1 | A vouch or a shard's restore lost moved rows | [Fixed](consignments.md) |
| 2 | A shard's restore tears a transaction | [No fix is possible](../bugs/shards-restore-tears-a-transaction.md) for the lost half |
| 3, 4 | Two or three old disks were believed | [Fixed](../bugs/old-disks-were-believed.md), if some router knows |
| 5 | A machine that is restored with its memory passes for current | [No fix is possible](../bugs/losses-that-no-process-can-see.md) |
| 6 | A lost write of a page with no pin is never found | [No fix is possible](../bugs/query-reads-a-stale-page.md) |
| 7 | A write spreads a page that differs | [Partly](../bugs/write-spreads-a-page-that-differs.md) |
| 8 | Faults in turn stopped the stream | [Fixed](../bugs/faults-in-turn-stop-the-stream.md), but for a disk that is lost or copied in some seconds |
| 9 | The stream drops old changes, and has no lines for a rewrite | [No fix is possible](stream-limits.md) |
| 10 | A wrong `trust_map()`, or a seat of 0.2.0 after a vouch | [No fix is possible](../bugs/losses-that-no-process-can-see.md) |
| 11 | A slow clock misordered two vouches | [Fixed](sightings.md#vouches-and-clocks), if some router knows |
| 12 | A resumed load skipped a refilled table | [Fixed](../bugs/resumed-load-skips-truncated-rows.md) |
| 13 | Another shard's position can pass | [No fix is possible](../bugs/another-shards-position.md) where both shards have a line there. Fixed otherwise |
| 14 | No snapshot at `set_config` | [Fixed on one shard, and open on several](../bugs/snapshot-after-set-config.md), with no attempt. The only cure would hold a backend on every shard for each such block |
| 15 | `'today'` in a made-up zone | [Refused on a second shard](../bugs/odd-spellings-of-now.md) |
| 16 | Replicas showed half of a transaction | [Fixed](../bugs/replicas-show-half-a-transfer.md), but some blocks get 40001 |
| 17 | Two commits show in two orders | [Open](../bugs/concurrent-commits-in-two-orders.md). A prototype was measured, and not finished |
| 18 | A replica's block grows stale | [No fix is possible](../bugs/replicas-block-grows-stale.md) |
| 19 | A writer reads stale rows on a fenced primary | [Fixed](../bugs/fenced-writer-reads-stale-rows.md), except for 0.4 s on slow links, by a lease that needs clocks of about the same rate |
| 20 | Serials fall between routers | [No fix is possible](../bugs/serials-fall-between-routers.md) that keeps promise A4 |
| 21 | Serials fell in dynamic SQL | [Fixed](../bugs/serial-falls-in-dynamic-sql.md) |
| 22 | `AFTER` triggers draw out of order | [Partly](../bugs/after-triggers-draw-out-of-order.md). Fixed only for a trigger that does nothing but log, on a table with no foreign key, in an `INSERT` of up to 200 runs of rows |
| 23 | A subquery gave each shard another value | [Partly](../bugs/order-of-copies-splits-subquery.md) |
| 24 | A write that reads from other shards fires and draws otherwise | [Fixed](../bugs/skipped-row-misses-its-partners.md) for triggers, and [partly](../bugs/write-draws-before-its-defaults.md) for draws |
| 25 | A door ran a statement against its own locks | [Fixed](door.md) |
| 26 | A session's `now()` fell | [Fixed](../bugs/time-went-back-after-a-recovered-commit.md), but after 40001 |
| 27 | Queries read a page whose write was lost | [No fix is possible](../bugs/query-reads-a-stale-page.md) |
| 28 | A vouch or a restore breaks a constraint across shards | [Refused until it is checked](../bugs/lost-writes-break-a-constraint.md), after a known loss, or a restore that shows a skew. Open for one that shows none, and for data of 0.3.0 |
| 29 | Sequences repeated values after a vouch | [Partly](../bugs/vouch-sets-sequences-back.md) |
| 30 | A restore depends on clocks | [Partly](../bugs/restore-depends-on-clocks.md). No fix is possible for the order of separate transactions |
| 31 | A restore named no missing file | [Fixed](../bugs/restore-misses-deleted-head.md), for this release's backups |
| 32 | Dumps and the stream carry a shard's OIDs | [No fix is possible](../bugs/unseen-oids-and-binary-cursors.md) |
| 33 | `SET CONSTRAINTS` reached one shard | [Fixed](../bugs/set-constraints-in-code.md) |
| 34 | A refresh of collations missed rows | [Fixed](../bugs/refresh-leaves-orphans.md) |
| 35 | Statistics leave out a silent router's clients | [No fix is possible](../bugs/replaced-routers-sessions.md) for a silent one. Fixed for a replaced one, if that runs 0.3.1 |
| 36 | A lookup saw a commit without its cause | [Fixed](../bugs/lookup-overtaken-by-a-commit.md) |
| 37 | `load --check` moved a sequence | [Fixed](../bugs/check-of-a-load-commits.md) |
