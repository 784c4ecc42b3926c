# A winner that ran out of time could be restarted though its replay was getting on

**Found by** a developer of the seats, when `TestAWinnerThatRunsOutOfTimeKeepsWhatItHasReplayed` failed once on starved cores.

**How it showed.** The promotion ended with no `ErrReplaying`, so PostgreSQL was restarted, and replayed its backlog again.

**Cause,** by reading. Progress was judged by one look at the segment that replay has open, and it has none open between two. The failure did not repeat, so this is not proved.

**Fix.** A promotion that waits looks every 100 ms, and keeps the furthest segment. One that ends sooner looks no more often than before.

**Test.** That one. No test can hold replay between two segments.
