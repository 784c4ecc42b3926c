# One read of a zeroed page hid its row on all three seats

**What remains is a [stated limit](../../docs/promises.md#assumptions).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** an independent tester of storage and recovery, in release 0.3.0.

**How it showed.** A table's page was zeroed on the primary's disk, and a client selected a row by its key. A scrub then mended that seat. Yet no seat found the row by its key again, and all took the key a second time.

**Cause.** A reader that finds no row where an index points marks the entry dead. The next image of the index's page carries the mark to the replicas, which heed it once they lead. The ledger checked the page in the image, and not the page that the mark came from.

**Fix.** For each dead entry in an image, the primary reads the table's page from its file, and compares it with the ledger before the record may leave. It asks the catalog which table an index belongs to, and remembers that.

A sound disk can also lack the page, if a later record has truncated or dropped the table and the check is behind. PostgreSQL flushes such a record before it touches the file. So before an alarm, the primary reads the rest of its WAL for one.

| Other option | Why not |
|---|---|
| Clear the marks in the WAL that replicas get | The seats' logs would differ, and compressed images would change their length. |
| Rebuild a table's indexes once a scrub finds its page | The key can be taken twice meanwhile. |

**Cost.** One read from the kernel's cache for each page that an image's dead entries name, so once for each page of an index and checkpoint. One query of `pg_index` after a start, and after DDL. Commits wait for both.

**What stays.** A vacuum can delete entries because of a page that is old and not blank, with no image of the mark. A write that the disk has just lost can't do that, since its page is pinned.

**Test.** `TestEntriesThatAStalePageKillsAreRefused`, for B-trees with and without shared entries, hash and GiST indexes, and for the three ways in which a sound page goes away.
`TestEntriesThatAVacuumDeletesForAnOldPageAreRefused` checks the stated limit: the check passes the index's record, and objects only to the vacuum's later change of the table.
