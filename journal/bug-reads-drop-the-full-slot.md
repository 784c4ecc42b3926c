# A read on a shard that held back writes stopped its change stream

**Found by** a tester of [the stop on writes](bug-prepared-part-drops-the-slot.md). Earlier releases have no such stop, so there any write can do the same.

**How it showed.** A part stayed prepared, and writes stopped at 142 of the slot's 160 MB. One `SELECT count(*)` on the primary then cost the seats their slots, and the stream halted until an operator accepted a gap.
With no client at work, the slot also grew by 10 to 14 MB a minute, which fits autovacuum.

**Cause.** With checksums, PostgreSQL logs a whole page when a read first sets a hint in it after a checkpoint. The pages without hints can be as many as the writes that filled the slot, so no fixed share of the limit holds them.

**Fix.** PostgreSQL always runs with `max_slot_wal_keep_size = -1`, and each node applies the configured value itself (`capture/surplus.go`). It drops the slots that PostgreSQL would have dropped at its last checkpoint.
But it drops none until a whole limit of WAL has been written since it last saw the stream's own slot three quarters full.

**Why rule 15 holds.** A look takes the WAL's end, and where the stream's slot begins. That is the primary's slot, or else the earliest of those that can decode for it. Late news of a slot only makes it begin earlier.
The look drops nothing if that slot is three quarters of a limit behind that end, and otherwise only slots that are a whole limit behind it. So it never drops that one, whatever wrote the WAL and however fast.
A seat that hears no primary, or knows of no slot that can decode, can't tell. It allows a whole limit from then on, since its disk must be bounded while it catches up, and so must that of a stream that is lost already.

| Other options | Why not |
|---|---|
| Refuse and end reads as the room runs out, and turn autovacuum off | It races with the reads, and takes them from clients just when writes are gone too |
| Lift the limit while writes are stopped | Each seat must hear of that before its next checkpoint, and a PostgreSQL that restarts would checkpoint under the old limit |

**Cost.** A shard that holds back writes can keep more WAL than the limit: about as much again as it has pages without hints. A slot that nothing needs can hold twice the limit, and its WAL goes one checkpoint later than before. `SHOW` gives -1.

## Beside it

| Bug | Cause | Fix |
|---|---|---|
| `SET`, `SHOW`, `EXPLAIN` and reads of `pg_stat_activity` or of any view got 40001 | The scheduler took all that the node can't prove inert for a write | The router says when it has proved that a request only reads, or asks a question of its own. Only the scheduler believes that |
| A write got in behind a read of the same implicit transaction. The developer found that by reading | Only a stream's first request is scheduled | A stream that came in as a read is refused its first write, with 40001 |
| A new primary took writes until its first look | It began with the slot counted as empty | Until then it goes by the slot that it had as a replica. One whose node has just started may know none, and the stream loses nothing by that |
| `status` counted the shard as whole | Only the seat's remark told of it | The primary's report has a field for it, and the shard is refusing writes. So the control plane too takes it for not whole |

**Wrong guess.** The first test of the scan passed without the fix. PostgreSQL drops no slot within `wal_keep_size`, which the test had left at 1 GB. The node now keeps to that too.

**Tests.** `TestAShardThatHoldsBackWrites`, `TestTheLimitAppliesToSlotsThatTheStreamDoesNotNeed` and `TestAllowance` in `changes/capture`. Autovacuum has none of its own, since the fix doesn't ask what wrote the WAL.
