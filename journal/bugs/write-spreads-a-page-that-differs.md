# A write spread a page that differs

**What remains is a [stated limit](../../docs/promises.md#assumptions).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** the developers, who had listed it as a limit.

**How it showed.** A page on the primary had lost a row, but had its right LSN and a valid checksum, as bad memory can cause. The next write to that page replaced it on both replicas. So could a read that set a hint.

**Cause.** PostgreSQL logs the whole page with its first change after a checkpoint, and replay takes that image without a look at the old page. The [ledger](../decisions/ledger.md) knew only LSNs.

**Fix.** The ledger keeps a sum of 16 bits for each table's page, over each row's number and values. It computes that from the WAL: from the last image, and the inserts, updates and prunings since.
The next image must have that sum, once the rows that its own record adds are left out. Otherwise the primary refuses the record, as rule 26 says, and takes a copy.

**Why a sound page passes.** PostgreSQL changes a row's first 23 bytes with no WAL, but never the rest, or its pointer's number. A sum becomes unknown with a catalog's record that doesn't show its whole row, or with any record once the ledger has forgotten the page's pointers.
Each scrub fills in unknown sums from the disk. A copy inherits none. Three seats with the same damage would otherwise refuse and copy in turn for ever.

**A wrong guess** was that only a replica could judge an image, and only by PostgreSQL's replay.

**Missed at first,** and found by an independent tester of the fix: only a new ledger's first scrub filled in sums. So a vacuum's truncation, a large update or a restart left pages without one for good.

**What stays.**

- An index's page, whose records don't show the entries that a split or a deduplication moves. That would take a second replay of each kind of index.
- A row's header, which readers change with no WAL.
- A page whose image comes with a pruning. The image stands in for the list of rows that it removes, and a sum for each row would take 1 to 6% of the data in memory.
- A value that an `UPDATE` copies from a damaged row, with no image. No fix is possible, since that record is also what a client's own change would log.
- One damaged page in 65,536, and damage from while a sum was unknown, which lasts until the scrub after the next checkpoint.

If a [comparison](comparison-erased-the-only-right-page.md) comes first, the seat that differs saves its page, and gives up the lead.

**Cost.** On each seat, 3 µs for an image of 100 rows, and about 0.1 µs for another record. The ledger grows by 2 bytes for each table's page, and 2 for each row of a page that has changed since the last checkpoint. Earlier releases ignore the sums.

**Tests.** `TestNoWriteSpreadsAPageThatDiffers`, four cases of `TestLedgerFindsDamageThatNoChecksumShows`, and 68 rounds of `TestSoundDisksRaiseNoAlarm` with no alarm. `TestNoWriteSpreadsAPageOfAnIndexThatDiffers` checks the stated limit.
