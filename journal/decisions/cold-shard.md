# The speed of a shard that is larger than its memory

**Problem.** With 5.9 GB of data and 1.5 GB of memory, a write logged 26 kB, a replica's node took 35% of a core, and a backup, a copy and a move ran at 39 MB/s, 79 MB/s and 2,450 rows a second.
[An earlier entry](large-shards.md) has the faults at that size. `dev bench --only cold` now [times such a shard](../../docs/bench.md#a-cold-shard), and [a later entry](six-gigabytes.md) has that at 6 GB.

Unless said otherwise, figures are of 3,050 MB of orders with 768 MB for each seat, and "before" is 6e0b1fb2. All three seats shared one virtual disk with other work, which kept it up to 90% busy.
It wrote 1 to 1.9 GB/s in order, and took 0.26 ms for a scattered read. **Most are single runs, and old and new were not alternated.** Bytes and CPU time are the firmer figures.

| | Before | After | Aim | |
|---|---|---|---|---|
| WAL for a write, kB | 22.7 | 8.7 in a closed loop, 10.4 at 200 writes a second | 8 | Missed |
| A replica's node at 600 requests a second, % of a core | 19 | 13 to 15 | 10 | Missed |
| A full backup with no load, MB/s | 47 and 50 | 143 and 161 | Half the disk's | Missed |
| A copy with no load, MB/s | Not changed | 165 and 173 | Half the disk's | Missed |
| Rows moved a second, with the build of the index | 2,200 | 4,300, in a move of twice the size | 28,000 | Missed |

Requests a second have not been compared with the peer's at that size. On 60 MB and crowded cores, which shows only that the experiment works, we served 2,520 and the peer 6,442.

## Pins killed two seats again

The load's first `VACUUM` had the kernel kill the primary, and 8 s later a replica. Each had 235 MB of shared memory, 150 MB of its processes' own, and the full 384 MB of pins.
Those were now [counted rightly](large-shards.md#pins), but their bound, of 256 MB more than the buffers, took no account of the seat's memory.

A host already tells that, as `effective_cache_size`. Pins now leave a third of it and 128 MB, which changes nothing from 1.5 GB up. From 512 MB up they still cover all that PostgreSQL can keep unwritten.
The control group's own limit would not do, since a machine's seats share one. No seat was killed in the 50 minutes of loads, moves, copies and backups that followed, but that first vacuum was not repeated.
A seat of 512 MB was still killed under 96 clients: its node and some 70 backends had 250 MB, beside 113 MB of pins. So the manual asks for 768 MB.

**Test.** `TestPinsLeaveASeatsProcessesTheirMemory`.

## WAL

A scattered update finds its page full, so it changes two pages of the table and one of each index. Each is logged whole, at its first change after a checkpoint.

| Closed loop, 40 s each, in this order | kB for a write | Requests a second |
|---|---|---|
| No compression | 22.7 | 823 |
| LZ4 | 15.9 | 1,380 |
| **Zstandard** | 8.7 | 1,776 |
| The same, with 3 GB of `max_wal_size` | Not measured: see below | |

The disk set those rates, and its other load varied. The ledger has unpacked all three formats since before 0.3.1, so releases can mix. It costs each node about 1.3% of a core at 200 writes a second, or 20 µs a page.
The cost to a small shard's sale, which logs few images, was not timed.

**Rarer checkpoints are the wrong way.** To try them we restarted the cluster, with no checkpoint, after the third run. The shard was then down for 88 s, against 13 and 29 s after the first two, which had served fewer writes. Replay goes by pages and not by bytes,
and a promotion that ran out of time passed the turn to another seat, seven times. So a host now gives 512 MB of `max_wal_size`, which is about as many pages as the gigabyte before. That is part of why the aim is missed.
At 47 GB hardly any page changes twice between checkpoints however rare, so only a table with room in its pages, or fewer indexes, would log less.

## A replica's node

| Seconds of CPU in 30 | Before | After | |
|---|---|---|---|
| Locking pins | 1.4 | 0.45 | Replay writes an image without reading its page, so each pin read the disk by two faults of 4 kB in turn. Pins are now sorted, each file is opened once, and 32 pages are asked for at a time |
| Looking for those that the disk has | 1.1 | See the total | It asked about every pin each second, though most were of pages still in PostgreSQL's buffers. It now waits until an eighth of the remaining room is used, or for 9 s |
| Reading the primary's hot pages | 0.35 | The same | Once a minute |
| The ledger | Under 0.3 | 0.55 | It now unpacks images |

The totals are of a whole minute, on crowded cores. The last change showed no clear gain in them, and was not profiled. What is left is spread over those four, the scrub's 16 MB/s, the relay, and 200 reads a second for clients.

## A backup

One goroutine read a part, had the scrub read it again, compressed it, slept for one to four times as long, and synced it. Up to six parts now go through all but the first reading at once, and are listed in order.
Each is checked as before, after it is read and before it is stored. Their rest goes by the machine's load, so on full cores all six get what one did. The node then had up to 238 MB, against 30 to 60. So a seat with under 2 GB now takes fewer parts at once: one of 768 MB takes two, and is slower than the figure above.

**What stops it.** Compression does 240 MB/s on a core, and the backup slows once the cores are 30% busy, its own work included. It held eight cores at 35%, with 1.6 for itself. We left that, since from there on clients' requests linger in batches too.
It also reads each page twice, so it can't pass half of the disk's speed. To judge the part's own bytes by the ledger would save that, and needs a new proof of rule 24.

## A copy

Its giver used 0.44 of a core and its taker 0.32, on a disk that was 92% busy, mostly with others' writes. So we found nothing of ours to fix. The 79 MB/s was its [pace on full cores](second-zone.md), and 3,000 MB [took 6 s](second-zone.md) on a quieter day.

## A move

Its sessions now use Zstandard in place of LZ4, which took the WAL for a row only from 1.86 to 1.75 kB. The difference in rate above is mostly the index's build, which takes 25 s whatever the share.

| For each row | Bytes of WAL |
|---|---|
| The source's delete, which has the whole old row for the change stream | 440 |
| Its page's image, which eight rows share here | 550 |
| The [consignment](consignments.md), which `max_wal` doesn't count | 260 |
| The target's insert, with three small indexes | 730 |

**What stops it.** At 1 kB a row, the default `max_wal` allows 20,000 a second. We didn't come near even that: a step had 2,500 rows, since its delete and its commit must fit a hold of 200 ms, and took 0.45 s.
The source's session ran for about half of that, and the target's for a sixth. The rest is a dozen round trips and syncs in turn. To overlap steps would need two open parts on a shard, which rule 30 doesn't allow, and might double the rate.
Only a split that copies the shard's files, and deletes the other half later at leisure, can move 23 GB in 30 minutes. It was not built.

## Faults

Both had 200 writes and 400 reads a second, on cores with eight runnable threads each. No answer was wrong, and no request was given up. The last check of every row was cut short.

| Writes, ms | Median | p99 | Longest |
|---|---|---|---|
| A healthy minute | 24 | 132 | 193 |
| The first 11 s after the primary's zone is killed | 39 | 482 | 599 |
| The next 50 s | 42 | 311 | 837 |
| A full backup, during which the zone of the replica that takes it is killed | 67 | 1,464 | 4,218 |

The new primary's PostgreSQL read 4.7 MB/s, as the old one had, so its cold cache didn't show. The other replica finished that backup, after 163 s in all. It was by then the only one to acknowledge, and 5% of writes
were refused as overload and sent again. We did not find out how much of that was the backup's doing, nor restore that backup.

An hour's soak, twice the size, and a disk that is slowed on purpose were not run.
