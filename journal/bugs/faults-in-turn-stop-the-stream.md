# Faults of one seat at a time stopped the stream

**Found by** the developers, who had listed it as a limit. An independent tester of the known bugs then showed it.

**How it showed.** With one write transaction open, each replica in turn came back with an old disk. The primary was then cut off, and 100 of 200 confirmed rows never reached the stream.

**Cause.** A seat that has lost its slot can make another only once the open writes have ended. Nothing bounded that wait, so faults that were any time apart added up.

**Fix.** While just one seat in reach has a slot and another is making its own, the primary ends the write transactions that have run for a second (`capture/hasten.go`). It has routers settle
the prepared ones. So a few seconds after any fault, two seats can decode again, whatever took the slot.

| Other options | Why not |
|---|---|
| Hand the primary's slot to the seat | That needs a restart of the seat's PostgreSQL, and up to 16 GB of old WAL. It is no help when the primary is the one that lacks a slot |
| Keep the last slot through a rewind | No help if that disk is lost. And only replay proves that the catalogs' rows are still there |
| End writers as soon as any seat lacks a slot | One old disk would cost every long transaction, though the stream could still bear another fault |

**Cost.** Those transactions get 40001. It takes two seats that have no slot or are away.

**What is left.** A fault of the last seat within those seconds still stops the stream: the earlier fault was not mended yet, and `status` did not call the shard whole. A part whose deciding shard
is down can't be ended, and keeps that window open.

No fix is possible once no slot is left, since PostgreSQL can't decode WAL from before a slot was made.

**Tests.** `TestAnOpenWriteGivesWayToASecondSlot`. `TestTheStreamOutlastsTheLossOfItsLastSlot` is expected to fail.
