# A winner that ran out of time could be restarted though its replay was getting on

**Found by** a developer of the seats, when `TestAWinnerThatRunsOutOfTimeKeepsWhatItHasReplayed` failed on starved cores.

**How it showed.** The promotion ended with no `ErrReplaying`, so PostgreSQL was restarted, and replayed its backlog again.

**Cause.** Progress was judged by the segment that replay has open. PostgreSQL decodes ahead of replay, so with little WAL left it has the last one open from the start.
On a quick machine the test's election began before that, and on a slow one after.

**A wrong guess** was that the one look had fallen between two segments. A watcher that looked every 100 ms failed in the same way, and was taken out again.

**Fix.** The positions that the standby reports count as progress too. The segment still tells of one that doesn't answer.

**Test.** `TestAWinnerThatHasReadAheadKeepsWhatItHasReplayed`.
