# A ledger of pages

**Problem.** [A disk that loses a write](../bugs/damage-that-no-checksum-shows.md) gives back an older page whose checksum is valid. We put such a page back under a primary, and it sold a seat for the second time and overwrote the first sale on both replicas.

| Option | Result |
|---|---|
| Compare the seats more often | The first write makes all three agree. Two against one also proves nothing, since a copy passes damage on. |
| Require a file system with checksums | On btrfs, a block zeroed or put back beneath it gave 58030, the right row within 0.4 s, and a whole shard within 5 s. It is the only way to stop every wrong read, so we recommend it. But most machines have ext4 or XFS. |
| Ask a second seat for each read | A round trip between zones on the hot path. Not tried. |
| **Remember from the WAL what each page must be** | A prototype over `pg_walinspect` raised no false alarm in 55,251 checks, and caught a blank page, a short file and a lost write. Chosen. |

## What it holds

Eight bytes for each page, so 1 MB for each GB: the LSN of its last change, whether it has rows, and whether its bit in the visibility map was cleared. For each page of `pg_xact` it counts the commits, which takes a few bytes where a bitmap would take 4 kB.
For tables' pages that changed since the last checkpoint began, it also knows which pointers are in use and which rows are deleted, up to 40 MB.
Each table's page has two more bytes, a [sum of its rows' values](../bugs/write-spreads-a-page-that-differs.md), and each row of those changed pages has two.

All of that is a lower bound, so to forget is safe. A ledger that is damaged, or whose WAL is gone, costs only protection. The seat begins anew, asks its leader for an older one, and otherwise fills it in from its own disk.
We had meant to fill it from a comparison in which all seats agree. But sound seats' LSNs differ, since two backends may both log a hint and only one dates the page. So such entries hold only for the disk that they came from, and are never passed on.

It is saved after each checkpoint, from a snapshot that shares its chunks, so no commit waits for that. The file lies in the data, under a name that `pg_basebackup` skips and `pg_rewind` removes. It thus never meets other pages than its own, even under release 0.2.0.

## The check of a record

| A record | Is refused if |
|---|---|
| With an image | The image's LSN, which is from before the change, is below the ledger's. PostgreSQL logs an image with each page's first change after a checkpoint. |
| With an image of a table's page | Its rows, less those that the record adds, don't have the ledger's sum. |
| That begins a table's page anew, or a vacuum's truncation | The page has rows. A `TRUNCATE` logs the same record, but only before the transaction that made the file has committed. |
| That adds, updates or deletes a row | The pointer is in use, or a committed transaction has already deleted the row. These find a write that was lost between two checkpoints, where no image follows. |
| That writes a page anew from its old contents, as for a sequence or a split of a GiST index | The page that is still in the file is older than a change that a checkpoint has flushed. That costs a read for the page's first change after each checkpoint. |
| That splits a B-tree's page | The new page has entries. |
| With an image of a visibility map | A bit is set that a record has cleared. Replay doesn't always date these pages. |

The primary reads its WAL's files once, for both relays and the gate. Replicas keep their ledgers twice a second, and check nothing: what they have, the primary has too.

**Why nothing confirmed is lost.** A record is checked before the mark is raised for it, and so before it is sent or any answer that depends on it is released. The refused log is thus of no use beyond the mark. The seat saves that as its floor
and votes with it, so the winner has all that it told anyone. We first meant to count the seat as lost, but then one lost write and one zone down would stop the shard. A primary that crashes before its check makes it at its next start.

**Why an alarm can't take all three.** A seat lets a record through, and only calls itself sick, if both peers are damaged or have no data. Old data stays aside until all three seats are well and scrubbed.

## The scrub

It reads with `O_DIRECT`, since the page cache keeps the right page long after the disk has lost it. It judges only pages whose last change came before a checkpoint that has ended. What it finds must hold in two more readings,
each followed by a look at the catalog and by all the WAL on the disk. That rules out a later change, a truncation and a drop.

Seats that [differ](comparing-seats.md) scrub those pages before they answer for the second time. Until they did, two equally stale seats could outvote the third, and then had no well seat to copy.

These are sound, and would raise an alarm if the ledger took every record at its word:

| Sound page | So |
|---|---|
| A hint's image that dated no page, or a hash index's page that a record names only to lock it | Those records date nothing. |
| A deleted B-tree page that a failed split has blanked; a hash index's last page, logged before it is written | They bind nothing. |
| An index's page that was set up again with no WAL | LSN zero proves nothing outside a table. |
| A bulk write that a crash cut off after its WAL | Only files in the catalog count. |
| A second `COPY FREEZE` into an all-visible page, which keeps its bit | Only a record's own flag says that the bit was cleared. |

| A scrub reads | When | At most |
|---|---|---|
| What a checkpoint has written | Two seconds later. A shard with little WAL takes a checkpoint about twice a minute for this, and a busy one by `max_wal_size` or `checkpoint_timeout`. | 64 MB/s |
| All the data | Again and again, with half a minute in between | 16 MB/s |
| All the data | After a crash, a rewind or a copy, but not a planned restart. Meanwhile `status` lists the seat under `Scrubs`, and it leads only if no other can. | 128 MB/s |

## Cost

Each build ran three times, in turn, on 32 idle cores of an AMD EPYC. These are medians, with their ranges, from `zoneproof dev bench --side zoneproof --repeats 1` with the flags shown.

| | Before | With the ledger |
|---|---|---|
| µs of CPU for a request of the mixed sale: `--only peak --rate 9000 --duration 4s` | 599 (589 to 601) | 603 (603 to 604) |
| of which the three nodes | 176 (171 to 180) | 187 (184 to 189) |
| A node's crash, ms: `--only crash,switchover --rate 4000` | 195 (189 to 278) | 247 (222 to 275) |
| PostgreSQL's crash, ms | 273 (206 to 544) | 295 (246 to 536) |
| A switchover, ms | 265 (243 to 273) | 287 (285 to 313) |

So it costs the nodes about 11 µs a request, which is under 2% of the whole. The shards were small, so this leaves out a steady scrub's 16 MB a second.

The crashes' ranges overlap, but the switchovers' don't. We guessed at the save and the scrub that the switchover's own checkpoint set going, and both now wait two seconds after a checkpoint. Timed again in the same way, a switchover took 367 ms (321 to 446) with no ledger and 221 (181 to 268) with it, a node's crash 266 and 258, and PostgreSQL's 335 and 273.
The same old build had taken 265 ms before, so three runs can't resolve 20 ms. We found no longer failover, and claim no shorter one.

`dev chaos --shards 2 --rate 200`, with seeds 7 and 11, ran for ten minutes: 103 elections, 27 rewinds and 33 copies, with no alarm. `TestSoundDisksRaiseNoAlarm` runs seven kinds of index, rewrites and two-phase commits
through 2 MB of buffers, while a primary and a replica scrub. `-churn 12` makes it longer.

## What stays

- A read of a stale page before the scrub, and what a client writes because of it. The node doesn't see PostgreSQL's reads.
- Most of a sequence's draws log nothing and leave the LSN alone, so nothing outside the page knows of them. And `nextval` and `setval` log the same record, so a value that goes back proves nothing.
- A write that is lost between two changes under one checkpoint, if its page had [no pin](../bugs/lost-writes-that-no-ledger-sees.md).
- A copy takes WAL through a tunnel, unchecked. One that ends between a bad record and its check would hold that record, though nothing has confirmed it.

**A crash before the first save.** The ledger was first saved a second or two after a seat had started. If all three seats crashed before that, none had one to give, and each seeded its own from its disk, a zeroed page included.
`TestShardWhoseSeatsAreAllStaleGoesOnAndSaysSo` failed so once, and 2 of 50 repeats showed 904 rows of 1,000 with no alarm within 6 s. A seat now saves its ledger before its first scrub. None of 90 repeats then missed the page.
That cause is inferred from the code and those counts, and was not traced in a failing run.
