# A restore has a `setval` from after its moment

**What remains is a [stated limit](../../docs/promises.md#assumptions).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** A script empties a table and resets its sequence. A restore to just before it has the rows and the reset too, so new rows get ids that are taken. It needs a shard on which nothing commits between the moment and the `setval`.

**Cause.** Replay goes on up to the first commit past the moment. What is uncommitted there is rolled back, but a sequence never is.

**Fix.** The cut comes right after the last commit, prepare or rollback within the moment, or after a base backup that had ended by then. Each sequence then moves on to the furthest value that it has past the cut, and never back.
It used to take the last value there, which a reset could hide. That search ends where a commit's date or a chunk's `After` is 20 s past the moment, or just past it if a shard is restored or opened alone.

The plan also passed over chunks with no commit, although they may be from after the moment. It now reads from the last earlier commit on.

**Still open.** A `setval` forward within that search is restored, so the sequence skips values, perhaps all that it has. A `setval` mends that.
For a shard alone, that is only one which precedes its first commit or rollback after the moment, and is at most a few seconds late.

**Why it stays.** With several shards no fix is possible. A `setval` that is dated 10 s late may have come before the moment by a clock that was ahead, with other shards' rows resting on it. Both histories leave the same files.
For a shard alone, the WAL doesn't say whether an open transaction's `setval` was acknowledged before the moment. Every round of the gate would have to leave a dated record, which was not built: all commits would pay, to spare a gap in a sequence.

**A failed attempt** told draws from `setval` by their short strides, and took only those. An independent tester then got keys twice: rows on another shard can rest on a block that a `setval` past the cut has reserved,
if its transaction was open or its clock ahead. Its record has no date, so that history and one with a later `setval` leave the same WAL. To skip values is the lesser harm.

Another independent tester judged the second test's staging after the failed attempt as less strict than before it, which is why this entry is open.

**Cost.** A plan reads one more chunk, or all the WAL of a long transaction that ran alone.

**Tests.** `TestARestoreHasNoLaterSetval`, and `TestARestoredSequenceHasItsDrawsButNoLaterJump`, whose last part checks the stated limit.
