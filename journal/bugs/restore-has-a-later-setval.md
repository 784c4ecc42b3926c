# A restore has a `setval` from after its moment (open)

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** A script empties a table and resets its sequence. A restore to just before it has the rows and the reset too, so new rows get ids that are taken. It needs a shard on which nothing commits between the moment and the `setval`.

**Cause.** Replay goes on up to the first commit past the moment. What is uncommitted there is rolled back, but a sequence never is.

**Left to try.** Cut right after the moment's last commit, or set each sequence to the furthest value that it had from there on.

**Test.** `TestARestoreHasNoLaterSetval` is expected to fail.
