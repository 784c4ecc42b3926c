# A rewrite of a table takes a zeroed page for empty (open)

**Found by** an independent tester of storage and recovery, by reading. We then staged it.

**How it shows.** A table's page is zeroed on the primary's disk, and `VACUUM FULL` runs before a scrub gets there. The new file lacks that page's rows on all three seats, and the old one is dropped. `CLUSTER` and `ALTER TABLE` rewrite in the same way, and a new index lacks those rows' entries.

**Cause.** The new pages are built from nothing, so the ledger has nothing to check them against. The old file is gone before the node reads the commit.

**Test.** `TestARewriteOfAZeroedPageIsRefused` is expected to fail.
