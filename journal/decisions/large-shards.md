# Upkeep on a shard that is larger than its memory

**Problem.** Nearly all our figures came from shards of a few megabytes. We then ran one of 5.9 GB, with 1.5 GB of memory for each seat. It lost no write, but our own upkeep killed and stalled it.
The figures below are single runs on a busy machine, with ext4 under Linux 7.3 and 8 MB of read-ahead. "Before" is release 0.3.1.

## Pins

The kernel killed a seat after a reboot, and again after a restore, while it had 660 to 850 MB of clean cache. Whatever reads a file in order fills that cache with folios of up to 2 MB, and one
[pinned](../bugs/lost-writes-that-no-ledger-sees.md) page keeps its whole folio. That memory shows neither as locked nor as unevictable. We had counted 8 kB for each pin.

| Option | Result |
|---|---|
| Count 2 MB for each stretch that a pin touches | A true bound, but the default allows 192 scattered pins, where that shard had 30,000 or more. Nearly every page would go without. Not built. |
| Only split the folio, with `MADV_COLD` on a part of it | A dirty folio refuses, and no call says so. One written page makes a whole folio dirty. |
| Prove each split, by dropping a neighbouring page and asking `mincore` | A shard that fits in memory would then read its disk for each pin. Not built. |
| **Split, and count what `cachestat` shows to be dirty around the page** | Chosen. |

A folio is aligned to its size and is dirty as a whole. So one that has refused lies within the largest aligned run of dirty pages around the pin, and the pin answers for that run.
Such neighbours may take a quarter of the bound. Beyond that, the node starts the folio's write, and tries again in 250 ms. It doesn't wait for the write, since that call would take a failure's report from PostgreSQL's `fsync`.
A split unmaps the whole folio, so a page inside another pin's run is locked without one.

| | Before | After |
|---|---|---|
| What 32 scattered pins keep of a table of 64 MB | 44,864 kB | 256 kB |
| 1,500 scattered pages change, on a primary with 700 MB of memory and 1,500 MB of data | Killed, with 11 MB locked | No kill in three rounds, with 35 MB locked |
| CPU to lock 40,000 scattered pages | 0.45 s | 0.79 s |
| CPU to look through them for those that the disk has, as a crowded node does each second | 272 ms | 59 ms |

That look had taken 39% of a node in one profile, since it opened a file for each pin. It now opens each file once.

**What stays.** A folio that another process is using at the very moment can refuse too, and is not counted. `cachestat` came with Linux 6.5. XFS has had large folios since 5.18, so in between a dirty one is not counted either.

**Tests.** `TestPinHoldsOnlyItsPageOfACleanFolio`, `TestPinsOfDirtyFoliosHoldNoMoreThanTheirBound`.

## Vacuum after a failover

A new primary has lost autovacuum's counts, so it vacuumed every table. We had reckoned only with the reading. But with 2% of its rows dead, nearly every page of a table has one, and is logged whole.
On the large shard that took 39 to 140 s after each failover or drill, and writes waited up to 25 s.

| Option | Result |
|---|---|
| Save the counts in a table | Exact, but it needs a migration, and steady writes of our own on every primary. Not built. |
| Only analyze | `ANALYZE` estimates the dead rows, and autovacuum then judges. But it doesn't sample TOAST, and nothing counts inserts, so those would wait for a wraparound. |
| **Analyze, and vacuum what autovacuum can't judge** | Chosen. |

| What | Is vacuumed |
|---|---|
| Dead rows | By autovacuum, at its usual threshold |
| Old transaction ids | By autovacuum, which reads their age from `pg_class` |
| Inserted rows | After a failover, if the table's pages have passed a power of 1.2 since it was last vacuumed or analyzed. That stands for autovacuum's fifth, and needs no state. |
| TOAST | After each failover. A page has about four chunks, so the cost goes by what has changed. |
| A table with up to 128 pages that are not all visible | After each failover, since that is cheap. |

A table of 160 MB with 2% of dead rows wrote 157 MB of WAL after a switchover before, and 7 MB after.

**What stays.** `ANALYZE` still reads up to 30,000 pages of each table, and logs those whose hints it sets. If autovacuum analyzes a table just as it passes a power of 1.2, its inserts may wait for the next.

**Test.** `TestNewPrimaryVacuumsWhatIsDueAndNoMore`.

## The first scrub

An inherited [ledger](ledger.md) lacks what its giver had read from its own disk. So the first scrub checked every page, and then read them all again to fill the gaps. It now does both in one reading.
To skip the chunks that have no gap would have been simpler, but scattered updates leave a gap in each.

A copied seat of 1,500 MB read 3,012 MB and was unscrubbed for 30 s before, and 1,510 MB and 17 s after. We still don't count a read's own time towards its pause, so that a slow disk gets some rest.

**Test.** `TestFirstScrubReadsEachPageOnce`.

## Savepoints

A standby that starts while a transaction has written in over 64 subtransactions takes no connections until that ends. The wait is PostgreSQL's own. `status` said only that the seat was catching up.
The replica now reads the reason from PostgreSQL's refusal, asks the primary which transaction it is, and says both.

We don't end the transaction, since it is a client's work and the shard is safe meanwhile. The seat stores and acknowledges WAL, so writes go on if the other replica is lost. It can also be elected, which ends the transaction.
It was whole again 6 s after the commit, before and after. With both replicas shut out, the change stream waits too.

**Tests.** `TestWritesGoOnWithOnlyAReplicaThatSavepointsShutOut`, `TestReplicasThatSavepointsShutOutOutliveTheirPrimary`.
