# Faults of one seat at a time stopped the stream

**Found by** the developers, who had listed it as a limit. An independent tester of the known bugs then showed it.

**How it showed.** With one write transaction open, each replica in turn came back with an old disk. The primary was then cut off, and 100 of 200 confirmed rows never reached the stream.

**Cause.** A seat that has lost its slot can make another only once the open writes have ended. Nothing bounded that wait, so faults that were any time apart added up.

**Fix.** While just one seat in reach has a slot and another is making its own, the primary ends the write transactions that have run for a second (`capture/hasten.go`). It has routers settle
the prepared ones. So a few seconds after any fault, two seats can decode again, whatever took the slot.

If the last seat is cut off or killed within those seconds, the stream waits for it. It used to lose its slot when it was rewound. It now keeps that if the primary's can't continue the log
(`postgres/ownslot.go`). This is sound since a rewound seat replays all that the primary wrote, and PostgreSQL invalidates a slot whose catalog rows that removes.
An independent tester of the fixes showed that the seat still took a copy if that was quicker. It now rewinds all the same.

**A second fix.** Another tester showed that the first fault still stayed unmended for as long as writes were open, and that a prepared part could keep it so for good. A replica that has had no slot for a second or two now takes the
primary's (`postgres/lentslot.go`, `seat/slot.go`), which ends no transaction. It pins that slot as a copy does, stops PostgreSQL, fetches the WAL that it lacks, and starts again. It does so only while the other replica is fresh, and gives up
if that changes, so writes don't wait for it. It takes no slot that is ahead of its own replay, since a vouch might lose that WAL, and none that needs the files of a rewritten catalog. The primary also calls its shard whole only while both replicas can decode.

| Other options | Why not |
|---|---|
| Keep the last slot through a copy too | A copy doesn't replay what the primary wrote before it, so nothing proves that the catalogs' rows are still there |
| End writers as soon as any seat lacks a slot | One old disk would cost every long transaction, though the stream could still bear another fault |

**Cost.** Those transactions get 40001. It takes two seats that have no slot or are away. A rewind asks the primary one more question, for at most 2 s. A replica that takes a slot restarts, and may fetch up to 16 GB of old WAL.

**What is left.** The stream still stops if the last seat fails within those seconds, and its disk or slot is lost or it must take a copy. So it does if the primary no longer has the slot's WAL,
or a catalog was rewritten since the slot's start. The earlier faults were not mended yet, and `status` did not call the shard whole. A part whose deciding shard is down can't be ended, and keeps that window open if no slot can be lent, as when the primary has lost its own.

No timing closes it: a seat that lacks a slot is needed for every commit from the moment that the third seat fails. And PostgreSQL makes no slot that starts in the past. A node would have to forge the files of one,
restart its PostgreSQL, and search the WAL itself for removed catalog rows. That was not built, since a mistake there gives wrong lines where the stream now stops and says so.

These were considered later, by reasoning alone. None was built.

| Other cures | Why not |
|---|---|
| While one seat has the only slot, acknowledge a write only once two seats have its lines | A commit that a replica has flushed outlives a failover, acknowledged or not, and rule 12 then reports it as applied. Its lines would still be lost |
| Also send no WAL until its lines have gone ahead | Only WAL that two zones hold is decoded into the log (rule 15), and a replica can decode only what it was sent. It would take a second, provisional log, and fails if the last slot is a replica's |
| Let no write begin while there is one slot | Earlier commits may not be decoded yet, so it only narrows the window. With one zone down and one slot lost, writes would stop for the stream's sake |
| Hold writes then, and also wait until two seats have every earlier line | The third seat can fail before that wait is over, or before anyone has noticed the second fault. Lines are made after the commit, so some are always owed |
| A seat with no slot counts as unproven | The two would then elect nobody without the third. If its disk is gone, the shard needs a vouch and the stream has the same gap |
| Decode the gap on a restored backup | A slot can't start in the past there either, unless it is made during the replay. That needs backups, their key on a node, and a second PostgreSQL with the whole shard |

**Tests.** `TestTheStreamOutlastsFaultsInTurnBesideAPreparedPart`, `TestAnOpenWriteGivesWayToASecondSlot`, `TestTheLastSlotOutlastsItsSeatsRewind` and `TestARewindKeepsItsOwnSlotOnlyWhileThatIsSound`. `TestTheStreamOutlastsTheLossOfItsLastSlot` is expected to fail.
