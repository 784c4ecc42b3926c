# A shard of 6 GB with 1.5 GB of memory

**Problem.** [The cold experiment](cold-shard.md) had run only on 3 GB, and never beside the peer. At 6 GB it didn't finish: its waits gave up after two minutes, and it wanted room for two full backups.

The shard had 13 million orders under three indexes. All seats shared one virtual disk with other work. It wrote 1.5 GB/s in order, and took 0.2 ms for a scattered read. `vm.max_map_count` was 65,530, so a node had at most 49,000 pins, and often ran out.
"Quiet" is eight cores of our own. "Crowded" is sixteen with a load average of 50 to 150. **Figures are single runs, unless several are given.**
The first run was `dev bench --only cold --ballast 6000 --duration 40s`, with c4a8a78e's nodes. Later ones kept its data, and sent 200 writes and 400 reads a second through a door, beside a small checked sale.

## Targets

| | Aim | Measured | Cores | |
|---|---|---|---|---|
| Longest request at a zone's loss | 0.6 s | 0.21 and 0.16 s, with a p99 of 132 ms over 40 s before the threads, and of 16 ms over 20 s with them | Quiet | Met. As the zone returned and rewound, a checkout took 0.72 s |
| At a planned failover | 0.3 s | 0.34 s before [the threads](#a-node-that-waits-for-its-disk), and 0.21 s for a checkout with them | Quiet | Met once, but [not in the soak](#a-soak) |
| No writes, if a second zone is lost during a rewind | 2 s | 6.2 s at 3 GB. A seat of 6 GB rewound in 39 s, or in about 20 on quiet cores | Crowded | Missed: it [reads every page first](second-zone.md#what-could-shorten-it-further) |
| Requests a second, from 96 clients | The peer's 7,633 | 2,531 before, and 4,281, 5,729 and 6,357 in the end, through a door | Quiet | Missed: [see below](#what-is-left-of-the-gap-to-the-peer) |
| WAL for a write | 8 kB | 12.3 in a closed loop, and 7.7 at 200 a second. The peer had 7.4 and 3.9 | | Missed: [see below](#wal) |
| A replica's node | 10% of a core | 12 to 16%, and 22% during a first scrub | Crowded | Missed: [see below](#a-replicas-node) |
| A copy | 730 MB/s, or half the disk's | 185 | Crowded | Missed: [see below](#a-copy-and-a-backup) |
| A full backup | The same | 44, with the cluster's start | Crowded | Missed: likewise |
| Rows moved a second | 28,000 | 4,585 | Crowded | Missed: [see below](#a-move) |

Twice that size was not run, for want of disk.

## A node that waits for its disk

**How it showed.** At 600 requests a second our p99 was 112 ms, and the peer's 22. In the closed loop, 96 clients kept about two backends busy, and primaries kept yielding:
one counted 75 ms for its replicas and 87 for its machine, against their 6 and 4.

**Cause.** A node runs on [as few threads as its CPU time needs](wake-ups.md), which here was one. A trace showed that thread in system calls that read the disk for 30% of the time:
13% to check the pages of an index's dead entries, 9% to thin pins, 5% to lock them, and 3% to scrub. The runtime takes a thread from one long call, but through a run of short ones it looks at the network only every 10 ms. Only the scrub paused for that.

| Option | Result |
|---|---|
| Have each chore sleep after every half millisecond | It would halve the thinning of pins, which barely keeps up. Not built |
| More threads whenever the process reads from a disk | Every small shard scrubs, and would pay for them. Not built |
| **Chores report their time, and a node that spends over 4% so gets two more threads for 30 s** | Chosen |

These alternated on one running cluster, for 8 s each, on quiet cores.

| | Before | With the threads |
|---|---|---|
| p99 at 1,200 requests a second, ms | 121, 140 and 242 | 18, 14, and 378 just after a failover |
| The primary's node then, % of a core | 31, 35 and 33 | 46, 40 and 39 |
| A replica's | 16 to 20 | 18 to 23 |
| Closed loop, requests a second | 3,781, 2,031 and 2,970 | 3,992, 4,700 and 3,330 |
| Primaries that yielded with no fault | 3 | None, here or in any later run |

A small shard's pins find their pages cached. In 80 s of a sale on crowded cores its share was at most 0.5%, so nothing changes for it.

**Wrong guesses** were the throttle for lagging replicas, whose replay was in fact idle nine tenths of the time, and the syncs of 1 MB segments, which took under a tenth.

**Test.** `TestAProcessThatKeepsWaitingForItsDiskGetsThreadsForThat`.

## What is left of the gap to the peer

A request then took about 18 ms in the node: 6 to 9 in a group of reads, 7 to 12 at the gate, and under 1 in PostgreSQL. Both gather a crowd for up to three times as long as their last batch took, and a group reads its members' pages one after another.

That saves CPU, but here the cores had room. So a node that has those threads, on cores under 85% busy, now gathers nothing, and starts another group whenever all are running, up to eight.
These alternated too. A forced checkpoint disturbed the first turn.

| | Requests a second | ms in a group |
|---|---|---|
| With the threads | 3,471, 5,229 and 5,257 | 4.6 to 7.0 |
| And no gathering | 5,134, 5,114 and 5,430 | 3.5 to 4.3 |
| **And groups side by side** | 4,281, 5,729 and 6,357 | 2.3 to 3.2 |

The primary's node then takes about a core, as before. A first try stopped at 60% busy, which that load passes, and so gained nothing. What is left is the gate's 7 to 9 ms.

The peer also has checkpoints four times as far apart, no pins in its cache, and no ledger whose reads come before each round of the gate.

## WAL

Of 57 MB at a steady rate, 81% were images of pages: 22 MB of indexes, and 25 MB of the table or for hints. An image takes about 3 kB with Zstandard, so 8 kB allows two, and an update that finds its page full changes a page of each of three indexes.
The peer stays under that with 2 GB of `max_wal_size`, where we have 512 MB. We keep that, since [replay](#three-seats-killed) runs at about 35 MB/s. At 47 GB no setting would help, as hardly any page changes twice between checkpoints.

## A replica's node

In a profile on quiet cores it took 10% of a core, with no reads of its own to serve and before the threads. Of that, 19% went to thinning pins, 13% to locking them, 12% to the ledger, 21% to the relay and 14% to the scheduler.
No part is large, and the threads add about two points, which we gladly pay.

## A copy and a backup

Both give way to clients on full cores, and we had no quiet ones for long enough. In the copy, giver, taker and the local cluster's proxy each used just over half a core.
The taker's time went to the file (26%), TLS (28%) and checksums (19%), all in one goroutine. So one stream would end at about 320 MB/s, and half the disk's speed needs several.
A backup compresses 240 MB/s on a core, and reads each page twice. That speed would take three whole cores of a replica that acknowledges writes.

## A move

A step took 0.32 s for about 1,800 rows. By samples of the source's session, it read and deleted rows for 31% of that, waited for the target and the router for 30%, and spent 12% on starting and 7% on the consignment. For 19% it didn't exist, between a prepare and the next step.
So removing any one part gains under half. With no waiting at all, the source's 55 µs a row would allow 18,000 a second, and the default `max_wal` about 20,000.
Once the target's indexes outgrow its checkpoints, each row costs their images too. So only a split that copies files can meet the aim, and that was not built.

## Outages

All had crowded cores. No answer was wrong, no sale failed its checks, and the kernel killed nothing.

### The first vacuum

That of the fresh table, which [had once killed two seats](cold-shard.md#pins-killed-two-seats-again), ran for over two minutes with no kill and no failover. That was with 1.5 GB, and not with the 768 MB of the kills. The experiment now fails on any kill.

### Three seats killed

With 1.1 GB of WAL to replay, the shard had a primary after 34 s, and once after 31 s. Winners still gave way in turn, but [kept their replay](promotions.md#a-winner-that-is-still-replaying).
That much WAL had [piled up](#a-soak), since failovers came faster than checkpoints ended.

### A slow primary

It yields only to a scrubbed seat, and so stayed for 24.6 s at 3 GB, and earlier for 126 s at 5.9 GB.

| Option | Result |
|---|---|
| Yield to an unscrubbed seat after some seconds | A second or two at any size. But it breaks promise A13, and risks a stale page to save time. Not built |
| **Replicas scrub with no pause while their primary says that it is slow** | Chosen: under 6 s at 3 GB, and 11.8 s at 6 GB |

That is about 500 MB/s, in one stream, so 47 GB would still take a minute and a half. The tests are `TestOnlyAFirstScrubThatASlowLeaderAwaitsIsUrgent` and `TestAnUrgentScrubDoesNotPause`.

### A zone lost during a base backup

We killed the zone of the replica that was taking it, and the other went on. With one thread, the longest write took 2.1 s and 169 of 2,564 were refused as overload, much [as before](cold-shard.md#faults). With the threads it took 0.2 s, and none was refused.
The backup's reads now count as waits for the disk. We didn't let those backups finish.

We also had the backup [wait while its replica lags](six-gigabytes-backup-yields.patch). That was on in the second run. In turns of 12 s it stored as much with that as without, so the wait can hardly have come about, and we left it out.

### A slow disk

With 200 ms for each sync on one replica, the longest write took 72 ms. On the primary it took 1.3 s, and the lead had moved after 1.7 s.

### A soak

It lasted nine minutes and not an hour, with six drills on this shard, 90 s apart. All 90,000 writes and each minute's sale passed their checks.
The handovers took 57 to 453 ms. **Within seconds of two of them, a write took 1.9 s and a checkout 2.4 s.** We didn't find out why. The first ended just as the old primary, on the same disk, had started again.

It also showed that **no checkpoint ever ended.** PostgreSQL paces one by the time and the WAL since its own start, which here allowed 110 s, and each failover abandoned it. So after eight minutes every seat kept 1.3 GB of WAL, and would have replayed it all.

| Option | Result |
|---|---|
| A checkpoint at full speed after every failover | It would flush all buffers after a zone's loss too, and [replicas would hurry theirs](../bugs/failover-waits-for-a-restartpoint.md). Not built |
| Drills wait for a checkpoint | Other failovers would still pile it up. Not built |
| **One at full speed after 5 s, if over twice `max_wal_size` would be replayed and no seat is away** | Chosen |

**Test.** `TestOnlyAReplayOfTwiceTheUsualIsShortened`. On the large shard, started with 196 MB to replay and 32 MB allowed, the checkpoint came after those 5 s. The soak was not run again.

After all these faults, a last reading found every row, and the 605,108 that had changed were at their right versions.
