# The test of a stale standby failed now and then

**Found by** a run of the suite under the race detector. It then failed in 2 of 120 repeats on a busy machine.

**How it showed.** In `TestStaleStandbyIsCaught`, a stock standby gave no seats for an event, so the checker found two kinds of violation where the test expects one.

**Cause.** The test raced its staging. That standby was still replaying the sale's set-up after 7 and 15 s, and the checker rightly excuses that for only 5. A stall of 7 s in its link gave the same failure.

**Fix.** The set-up commits with `remote_apply`, and replication is asynchronous from the start of the sale. No assertion has changed, and the test passes with that stall.

**A wrong guess** was that one of the standby's backends kept something stale.

**Cost.** None.
