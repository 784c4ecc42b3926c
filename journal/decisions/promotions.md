# Promotions that fail, and the images that follow one

## A winner that can't lead

**Problem.** After a reboot of all machines, or with a zone down, only the seat with the most WAL can win. If its PostgreSQL can't be promoted, the shard stopped for good, although another seat was sound.

| Option | Result |
|---|---|
| Let that seat vote as if it were empty | It loses writes if a peer's disk is old, though the WAL is at hand. It is no help with a zone down. |
| Use the [bequest](reboots.md) as it was | That covers 64 MB of one epoch. A promotion that fails late begins a new epoch at each try. |
| **Give the whole rest of the log, in instalments** | Chosen. |

A seat **stumbles** when its Lead task ends by itself before the promotion, or within 10 s of the win. After two in a row it offers its log to each searching peer that is behind.
It doesn't stand for 3 s, nor while a peer's log grows. An instalment is about 4 MB of whole records of one epoch. Once level, the peer can win by the usual rules. The giver follows it, and takes a copy if its data is at fault.

**Proof.** No rule of voting changes. Rule 6 needs two things of each log: that it has all that its seat has acknowledged, and that it is a prefix of the log of the primary of its last record's epoch.

- The heir's log only grows, so the first holds.
- The giver's log has the second property, and so has each prefix of it that ends with a record. The heir's becomes such a prefix: the giver's history contains the heir's position, their eras agree at both ends, the bytes of the heir's last page are the same, and every record passes its checksum. After a switch of segments that page is blank, and the history and the eras suffice.
- The heir takes an instalment only in a Settle task, before it reads its position (rule 5), and takes no epoch above its saved one. It acknowledges none of it.
- The giver offers only a settled position, so rule 26 has cleared that WAL.
- A crash leaves whole records, a tail that the next start sets aside, or a timeline with no record, which that start deletes.

If the WAL that neither peer has is itself damaged, nobody can ever lead with it. The seat's disk has then lost data, and it counts as empty under rule 10. It does that only while both peers are present with data.
An acknowledged write is on one of those two, unless a second disk has lost data as well. The blank pages after a switch of segments [once passed for such damage](../bugs/blank-wal-passed-for-damage.md).

`TestAWinnerThatCannotLeadMakesWay` and `TestInstalmentsLoseNoWriteInAStorm` cover this in the simulation.

**What stays.** With the third seat down, the shard still waits for it if the heir's log has diverged or is doubted, or if the giver no longer has the WAL that the heir lacks.

## A winner that is still replaying

**Problem.** All three seats of a large shard were killed, and it [took no write for 88 s](cold-shard.md#wal). A winner that ran out of time had its PostgreSQL killed, as after any failed promotion.
So each turn threw away one seat's replay, and the shard waited until somebody's doubled patience outlasted a whole one.

| Option | Result |
|---|---|
| Don't count time while replay advances | A winner with a long backlog would keep the shard from a seat that is ready. Not built |
| Never kill before the promotion's signal | A frozen PostgreSQL would stop the shard for good with a zone down. Not built |
| **Give way as before, but leave it running if replay has reached a later segment during the try** | Chosen |

Nothing has touched that standby yet, so it is as sound as one that was never elected. The node sees the segment among the startup process's open files, since PostgreSQL answers no query before it is consistent.
A replay that takes a whole try for one segment is still killed.

**Test.** `TestAWinnerThatRunsOutOfTimeKeepsWhatItHasReplayed`.

## Page images after a promotion

PostgreSQL logs a page whole if its LSN is no later than the redo point that it has in memory. A standby moves that only when it begins a restartpoint. So a promoted one logged no images for a checkpoint whose restartpoint it had not begun, though its peers might replay from there.

Now a winner leaves recovery only once one of these holds:

1. `pg_control` names the log's last checkpoint.
2. The log has just one later checkpoint, and the checkpointer is then seen to pause between writes, to write or sync a table's file, or to sync a commit log or its like.
   It waits for those only in `CheckPointGuts`, after it has moved the redo point and before it updates `pg_control`. So that restartpoint is of a later checkpoint than `pg_control` named, and there is only one.
3. It has asked for a restartpoint, and has seen that end, or has seen the checkpointer take up the request and then wait for a file. `CreateRestartPoint` moves the redo point before it touches any.

One look can miss a running restartpoint, so the winner keeps trying the first two while it waits for the third. Its request then stays, and the new primary's first checkpoint may run at full speed.

The first two cost no wait. The third is rare, since replicas begin ahead. It [first finishes any older restartpoint](../bugs/failover-waits-for-a-restartpoint.md) at full speed, unless a restart of PostgreSQL looks quicker. Always waiting for a whole checkpoint would be simpler, but would put a flush of all buffers in every failover.

**What stays.** A standby that takes no session can't be asked. It begins a checkpoint just after its promotion, before any client writes, so only PostgreSQL's own changes in that moment may lack an image.
Earlier releases' WAL has no such guarantee. So copies and backups must not assume an image across a fork.

### Beginning it ahead

Left to itself, a standby begins a restartpoint by its own timer, which has nothing to do with when its primary ends a checkpoint. So most failovers of a large shard found an outdated one in the way, and one took 2.3 s.

A fresh replica now looks twice a second for a checkpoint that it has replayed and not adopted. It asks for a restartpoint that is spread out, by starting a backup that it never ends. So it writes no more, and no faster, than before.
Its restartpoint is paced like the primary's checkpoint, and so ends a tenth of an interval before the next one does. If an older one is still running, it is hurried then, while no client waits for it.

**Proof.** The replica sees one of the three conditions above, after it has replayed a record. It remembers that record for this run of PostgreSQL, whose redo point never falls. A winner whose log has no later checkpoint therefore needs no look.
A pause between writes now counts as the third condition's wait for a file, for the reason given under the second.

A planned failover used to take a checkpoint first, to shorten the old primary's replay. Its successor then had to begin that restartpoint during the outage. It now takes none, as was already the rule past 128 MB of WAL.
