# A restore has a `setval` from after its moment

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** A script empties a table and resets its sequence. A restore to just before it has the rows and the reset too, so new rows get ids that are taken. It needs a shard on which nothing commits between the moment and the `setval`.

**Cause.** Replay goes on up to the first commit past the moment. What is uncommitted there is rolled back, but a sequence never is.

**Fix.** The cut comes right after the last commit, prepare or rollback within the moment, or after a base backup that had ended by then. Each sequence then moves on to its furthest draw past the cut.
It used to take the last value there, which a reset could hide, and which could be a jump to the sequence's end. The WAL records a draw and a `setval` alike, so a draw is known by its short stride.

The plan also passed over chunks with no commit, although they may be from after the moment. It now reads from the last earlier commit on.

**Not chosen.** To keep the cut, and take each sequence's furthest value. A later `setval` to the end would leave the restored sequence exhausted.

**Cost.** A later `setval` forward still makes a sequence skip values, if it is short or draws follow it within 20 s. A plan reads one more chunk, or all the WAL of a long transaction that ran alone.

**Tests.** `TestARestoreHasNoLaterSetval` and `TestARestoredSequenceHasItsDrawsButNoLaterJump`.
