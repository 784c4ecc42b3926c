# A rewind kept what a fenced primary had written with no WAL

**Found by** an independent tester of storage and recovery.

**How it showed.** A new primary was cut off during its first checkpoint, with a `DELETE` and a read in flight. After its rewind it led
again. It then found the row by a scan but not by its key, and took the key a second time. After a cut during a load, an SP-GiST index
failed inserts with XX001 instead.

**Cause.** `pg_rewind` replaces the pages that WAL names from the last shared checkpoint on. A killed entry on a buffer that was dirty from
before then is in no record. Nor are the hints of a prepared transaction's end, or SP-GiST's note of its last pages, which the rewind cut off.

**Fix.** The seat reads every page first, and fetches all that the primary's log doesn't bear out ([proof, options and
cost](../decisions/pages.md)). That made the search for files with unlogged pages needless. `dev chaos` had missed the bug because a replica
ignores killed entries. It now has each seat lead, and reads through every B-tree.

An incremental backup could likewise join one seat's SP-GiST note with another's shorter file. We found that by reading, and staged it by
writing such a page. A restore now blanks the note.

**A wrong guess.** The test's first version passed on the old code for prepared transactions. The new primary's checkpoint wrote their only
page at once, so the hint got an image. The test now dirties the catalogs, which come first.

**Tests.** `TestRebuiltSeatKeepsNoTraceOfALostHistory`, `TestIncrementalBackupOfAnotherSeatLeavesNoIndexThatNamesAMissingPage` and
`TestTheCopyAuditFindsAnEntryThatIsDeadOnlyOnAReplica`.
