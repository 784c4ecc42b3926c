# Which pages a seat may keep

**Problem.** Release 0.3.0 took a page's LSN, and the last checkpoint that two logs share, to tell all that differs between two seats.
They don't, and [rows](../bugs/copy-kept-a-rewound-seats-hints.md) [were](../bugs/rewind-kept-unlogged-changes.md)
[lost](../bugs/resumed-copy-took-stale-pages.md). This proves rule 9 again, and rule 24 where it rests on the same premise. It is from
the source of PostgreSQL 18, and must be repeated for another major version.

## Three facts

1. **A checkpoint's record speaks only for the seat that wrote it.** A replica's files have what its own last restartpoint has written.
   Promotion writes nothing out (`PerformRecoveryXLogAction` only asks for a spread checkpoint).
2. **A hint on a dirty buffer logs nothing** (`MarkBufferDirtyHint`). By the first fact, a promoted replica's buffer may be dirty from
   any time before the log's last checkpoint.
3. **Images are sure only after a checkpoint of the writer's own epoch.** A promoted replica logs them by the last restartpoint that it
   had begun (`CreateRestartPoint` sets `RedoRecPtr`).

## What changes with no WAL, or no new LSN

We listed each call of `MarkBufferDirtyHint` in the server and in contrib. In the server we also listed each function that calls
`MarkBufferDirty` and not `PageSetLSN`, and each write that passes the buffers by.

| Change | Where | Such a page is kept |
|---|---|---|
| A row's hint of a commit or an abort, also after `COMMIT PREPARED` and `ROLLBACK PREPARED` | `SetHintBits` | Only if the primary's `pg_xact` has that very outcome. Never with a hint about a multixact |
| A killed entry of a B-tree, hash or GiST index | `_bt_killitems`, `_bt_check_unique`, `_hash_kill_items`, `gistkillitems` | Never |
| A sequence's draws, and its cleared `xmax` | `sequence.c` | Never |
| SP-GiST's note of the pages last used | `SpGistUpdateMetaPage` | Never. The primary's note is blanked too, since it may name a page that was added after the file's size was read, and never logged |
| BRIN's flag on a page that is being emptied | `brin_start_evacuating_page` | Never |
| A page that is added, set up or built before any record names it | `hio.c`, the indexes' builds, `_hash_alloc_buckets` | Never, since it is blank or has LSN 0 or 1. A hash index's spare last page has an LSN, and holds nothing |
| The maps of visibility and free space, an unlogged table's first fork, `pg_xact` and all other files | | Never. They come whole from the primary |
| `pd_prune_xid`, the flags for a full page and for garbage, a B-tree's cleared vacuum cycle | `pruneheap.c`, `nbtree.c` | Yes. They only say when to look for work |
| A cleared flag for a page that is all visible | `lazy_scan_prune`, on finding damage | Yes. To set it takes a new LSN, since checksums are on |

`relfile.Witness` **confirms** a page if its checksum holds, its LSN lies in the WAL that both logs share, it is of a kind that the code
knows, and this table keeps it. Such a page has only what the shared WAL put there, and hints that are true on the primary. The test reads
nothing of the seat's own log. So it also holds for data that was rewound before, or that 0.3.0 has left with false hints.

## Proofs

Data is right if (a) each page has every change from before the checkpoint where replay starts, (b) no page owes to anything but the
primary's log, and (c) it serves only once it has replayed all the WAL that its pages owe to. Replay skips a record that a page has, by its
LSN. So it needs an image only for a page that was torn as it was read.

**A copy** replays from a checkpoint that its first primary took for it. Each try also sees to it that its own primary has ended a checkpoint
in its own epoch, and a replica gives pages only once it has passed that one. That gives (a). A write that tears a read is of a later
change, which has an image by the third fact. A torn page with no such change fails its checksum, and is read again. A seat gives pages only
while it is in the primary's epoch, and a try builds on the last only if its primary has all the WAL that the saved pages may owe to: (b).
The end is read from the primary after the last page and the last file of `pg_xact`: (c).

**A copy keeps a page** of the old data if that is confirmed, and the giver's has the same LSN. The same record last changed both.

**A rewind** replays from the last shared checkpoint, and only if this seat has itself completed that one or a later one. The primary takes a
checkpoint first. That gives (a) for what is kept and for what is fetched. The seat reads every page before `pg_rewind` runs, and afterwards
fetches each that it could not confirm: (b). One that the primary no longer has is cut off by the WAL. It then raises the minimum recovery
point to the primary's position: (c). So the files hold nothing of the lost history even before replay.

**Mending** takes a confirmed page, and only if the primary's WAL has no later record for it, from the donor's own last restartpoint or the
fork on, whichever is earlier.

**A former primary that follows in place** has lost only WAL that it never flushed. PostgreSQL's own rules for a crash cover that: no hint of
a commit reaches the disk before the commit does, and only such hints kill an entry.

**A base backup** reads a replica after that seat's own restartpoint, and a seat that takes over passes the same one first: (a). Each part
is listed only once the seat's position is durable: (b) and (c). A page is read until its checksum holds, so no image is needed.
An incremental one keeps its parent's page if no record names it between their two starts. By the table, that page then differs from the
seat's only in hints, which were true of durable WAL, or in these:

- A sequence's first draw after a checkpoint is logged, and a replayed page has no draws left to give. So one that no record names is unchanged.
- SP-GiST's note may be from a former primary, whose file was longer than that of the seat which gave the sizes. A restore blanks it.

**What is left to chance.** A torn read passes a checksum once in 65,535. That matters only where no image follows: in a base backup that is
read between a promotion and that epoch's first checkpoint. [That gap has since closed](../bugs/torn-page-in-a-base-backup.md). A disk that loses a write is rule 26's matter.

## Options

| Option | Against |
|---|---|
| Rewind from the checkpoint that the seat had completed at its promotion | It needs a new stored fact, and misses SP-GiST |
| Add prepared commits to the list of those that only this log has | A rewind erases that list, and aborts leave hints too |
| Compare each page's hash with the primary's | Sound seats differ in their hints, so a table that was loaded and then read would be fetched whole. A new primary would read all its data during a failover, and its zeroed page would replace a good one in place |
| Always copy | The same, and it takes room for two |
| **Judge each page by its bytes, against the primary's `pg_xact`** | Chosen. None of the others was built |

## Cost

- A rewind reads all of the seat's tables and indexes once, which took 0.37 s for 476 MB in the kernel's cache, in one run.
  So its time now grows with the shard. The data is untouched meanwhile.
- A rewind or a copy also fetches the index pages that have a killed entry, and pages with a hint of a transaction that a crash ended.
  Mending can't use those. It holds the files of `pg_xact` that it needs in memory, at a byte for four transactions.
- A copy that goes on under a new primary costs that one a checkpoint. One that 0.3.0 began starts anew.
