# One INSERT stopped the stream for good

**Found by** an independent tester of the change stream. The developer found the crash, by reading PostgreSQL's `reorderbuffer.c`.

**How it showed.** An index's function, falsely marked `IMMUTABLE`, wrote a row during an `INSERT ON CONFLICT`. Decoding then stalled at that commit on every seat.
If the function deletes a row, and the inserted one has a large value, the walsender crashes instead, and PostgreSQL with it.

**Cause.** PostgreSQL's decoder takes it that nothing comes between a speculative insert and its confirmation. It fails outside the output plugin, and the node omitted only what failed inside.

**Fix** (`decode/tangle.go`). The rest of such a transaction is omitted, with lines that ask for a new snapshot. If none of it had been sent, `sent_lsn` and the WAL tell which commit it was.

A crash can't be answered afterwards, so each decoder first searches the WAL ahead of it for such a delete. If there is one, it decodes up to there by SQL, which can be told where to stop, and omits
that transaction whole. A replica that moves its slot now decodes nothing at all.

| Other options | Why not |
|---|---|
| Omit whatever fails again and again | A seat's damaged catalog does that too, and another seat could decode it |
| Refuse the index | A function's body can hide a write, and most such indexes are sound |
| Run the function read-only | PostgreSQL lets no function's `SET` do that, and a wrapper would keep queries from matching the index |

**Cost.** A decoder that starts reads its WAL once more.

## The crash

A walsender that is already running meets the delete before the node can. So in release 0.4.0 each such transaction crashed the primary, and any role that could make a table could do so at will,
as an independent tester of access showed.

**Fix** (`serve/tangles.go`). The walsender crashes only at the commit, so the node refuses that with 0A000. It reads the transaction's own WAL first, with the decoder's search (`wal.Tangles`),
and again after deferred triggers, where the commit stops as it does for entries. `suspect_tangle` spares a transaction that has deleted nothing, or has written no table with such an index.

An index that is built concurrently takes rows before the catalog's version rises, and stays if the build fails. So a node also suspects while it builds one with an expression, a condition
or another method than B-tree, and its upkeep looks for such indexes. Such a build first waits for the commits under way that may run code.

**Cost.** Nothing while no index runs users' code, but for that poll, and for one more call in each commit during such a build. Otherwise each writer makes that call, which reads `pg_locks`.
A suspect also waits for a local flush, and for a reading of the shard's WAL since it began. A transaction that drops an index is always a suspect.

**A gap in the fix.** An independent tester of access put the delete in a domain's check, and dropped that before the commit. The catalog then showed no code, and the primary crashed.
An index now counts if it casts to a domain or calls hstore's `populate_record`, whatever checks there are (`TestADroppedCheckHidesNoTangle`). Where users have any function, such an index also makes all writes [untame](unfinished-index-leaks-a-setting.md).

**Another gap.** The check was skipped while the primary had no logical slot, though a replica may be decoding then. A slot that was still being made also hid a transaction's earlier WAL.
The node now reads from the transaction's start unless a finished slot says that it need not (`TestAPrimaryWithNoSlotRefusesATangle`). With no slot, a suspect whose WAL has been recycled gets 40001.

Until a shard has this release's SQL, it behaves as 0.4.0 does.

The true cure is one check for null in PostgreSQL. These ways around it were weighed, and none was built:

| Option | Why not |
|---|---|
| Refuse an upsert whose index has code that may write | Dynamic SQL, `search_path` or a later `CREATE OR REPLACE` hides the write |
| Refuse a delete while its backend holds a `spectoken` lock | It takes a trigger on every table, which reads `pg_locks` |
| Compare counts of deletes around each insert into such a table | PostgreSQL counts them by table, so each row would read every table's count |
| Hold the walsender behind the node's search, with `synchronized_standby_slots` | Every shard would have to move a slot for each batch of lines, and a replica that decodes ignores the setting |
| Decode by SQL while such an index exists | Each call starts again at the slot, and the walsender can meet the delete before the node hears of the index |

**Tests.** `TestAWriteInsideAnUpsertHoldsUpNothing`, `TestOnlyATangledDeleteIsPassedOver`, `TestTheStreamOutlastsATransactionThatCrashesItsWalsender`.
`TestATangledDeleteCrashesNoWalsender`, `TestAnUnannouncedIndexCannotTangle` and `TestOnlyASuspectHasItsWALRead` test the refusal.
