# The next zone is lost while a seat rewinds

**Problem.** Seat a led, was cut off, and has returned with a few records that nobody else has. While it rewinds, b's zone is lost, and b was the new primary. Only one zone is down, and c wins. But every write now needs a.
Rule 9 let a seat rewind in place only while both others held the leader's epoch, so a copied its whole shard beside the old data, and c paced that copy as if it had clients to spare.
The shard took no write for 73 s with 5.9 GB. We wanted 2 s, whatever the size.

| Option | Result |
|---|---|
| a stores and acknowledges c's WAL beside its data, and rebuilds meanwhile | It would meet the 2 s, and [lose writes](#why-a-seat-doesnt-acknowledge-beside-its-data). Not built |
| The same, only if the lost zone had a replica | Safe, but no help here. [Not built](#what-could-shorten-it-further) |
| **Never pace a copy that writes wait for** | Chosen. On full cores the pauses were 10 s for each GB |
| **Rewind in place, although b is away** | Chosen. It reads the data once. A copy reads it on both seats, writes it again, and needs room for two |

These are the seconds with no write, for a shard of 3,000 MB on a disk that reads over 1 GB a second. Each is one run, and other work shared the cores and the disk. So the target is not met.

| | In the kernel's cache | Not cached |
|---|---|---|
| Before. The pauses come only while the cores are full | 43 and 3.7 | |
| No pauses | | 6.0 |
| No pauses, and a rewind | 3.7 | 3.9 |

In one rewind, the reading took 2.1 s, and all its other steps 0.7 s. So a very small shard now waits a little longer than for a copy.

**A wrong guess** was that the rewind had only to be allowed. It then took 5.0 to 5.9 s, since it asked the leader whether that had a slot for the change stream, and waited 2 s for an answer that only a serving leader gives.
It no longer asks one that can't serve without it. The seat then loses its own slot, as it did with a copy.

## Why a seat doesn't acknowledge beside its data

The plan was that a keeps c's WAL in a folder of its own, and raises its floor with each acknowledgement. It would vote as if it had that WAL, and never stand. Elections would stay right: no seat that lacks a write could win.
But a write is safe because two zones can each *serve* it, and WAL is only as good as the data that it applies to.

1. b is lost with WAL that c lacks, as any busy primary is. c leads, and a acknowledges writes while it copies.
2. b returns. Its log has diverged too, so it must also take pages from c. All three zones are up.
3. c's zone is lost, or its disk. Only one zone is down.

Now a has every write in WAL, and no data that this WAL continues. Nor has b: its pages may hold changes from after the fork, and [some of those have no WAL](pages.md). Only c had the pages that would undo them.
The shard is down until c returns. If c's disk is gone, so are the acknowledged writes, which breaks P1. At 47 GB that window would last ten minutes after each such return.
Today, by contrast, the writes of step 1 wait, and at step 3 either seat that has acknowledged can lead.

The seat that [stores WAL during an inspection](reboots.md) is different. Its log is a prefix of the leader's, so its data and that WAL are a whole copy unless its own disk has failed.

For the same reason a rewound seat still acknowledges nothing until it has replayed to a consistent state.

## The new rule

A seat X whose position is in epoch *e* rewinds in place if it follows a leader L, and the third seat T has told this run of X that it is proven, is not rebuilding, and has a position in an epoch after *e*.
T may have fallen silent since. Its log must be of the leader's eras, and it must know of the last vouch, so that the epochs' numbers compare.

**Proof.** The aim is as before: while X has no data, two other disks hold each acknowledged write that it gave up.

1. X's log has no write of an epoch after *e*. A log with a record of a later epoch has every write that was acknowledged up to *e*, since that epoch's winner had (rule 6). So L and T both have them.
2. T keeps them, heard or not. Following only adds to its log, and a copy replaces it at one stroke with one of a later epoch.
   To rewind in place, T needs both other seats to have shown a later epoch than its own, and one of them is X. But a seat's position and floor never fall, so X has shown none after *e*, and shows none until it has data again.
3. The same holds for L. So no two seats are ever without data by their own choice.
4. X votes by its floor and doesn't stand, as before, so the winners of elections are the same (P1, P2). It acknowledges and answers nothing until it has a log of the leader's, and rule 10 proves its disk as before (P7).

| A fault during the rewind | X is left with | Then |
|---|---|---|
| L is lost before X has changed its data | Its old log | It votes, and rewinds from the next leader |
| L is lost later, or X crashes | No data, and its floor | It votes by the floor, and takes a copy |
| X reboots | The same, with no mark | It is unproven until it has heard from both peers, or has redeemed a pledge |
| L's disk is lost, and T returns | No data, and its floor | T has every write, since L could acknowledge none meanwhile. If L did so before T left, T acknowledged those |
| The same, once X has acknowledged | A whole copy | X wins |

**Beside release 0.3.1.** Nothing that is stored or sent has changed. That release asks that T be heard now, and in the leader's own epoch, which implies the new condition. So step 2 holds for a seat of either release, and through a rollback.

**The price.** If the disks of both L and T are lost for good during the rewind, X no longer has an old copy to vouch for. That was so already for a rewind that began while T was up.

**A second cause.** Any failure of a rewind used to end in a copy, even if it failed only because its leader had died. A seat whose leader doesn't answer now waits for the election first.

**Tests.** The simulation checks at each rewind that both other disks hold what is given up. With "the same epoch" in place of "a later epoch", it finds a breach. Seeds 1 to 40,000 passed.
`scenario/second_zone_test.go` loses the next zone as a rewind begins, and then strikes in the middle of the next one.

## What could shorten it further

The [outage still grows with the data](../bugs/second-zone-waits-for-a-rewind.md).

- **A rewind reads every page,** to find hints of the lost history. It could acknowledge first and read later, as an inspection does. But if the leader were lost meanwhile, nobody could give the pages that it then finds, so it would have to clear their hints itself.
  That is new code that edits pages, and release 0.3.1 would start on such data unread. The leader's checkpoint, the seat's replay and the WAL that it has missed would still take seconds.
- **If the lost zone had a replica,** that one's log is a prefix of the leader's. Its data and the WAL that a keeps from there on are a whole copy outside the leader's zone, so a could acknowledge at once, even with an empty disk.
  It needs a floor that is durable with each acknowledgement, and a [transfer](wal-transfers.md) from that folder, which release 0.3.1 couldn't make after a rollback. A zone holds primaries too, so its loss would still stop some shards.
