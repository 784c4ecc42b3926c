# A new seat took the shorter change log

**Found by** an independent tester of the change stream, by reading. It was not staged on a cluster.

**How it would show.** A primary drops its log up to a damaged part. Seats whose disks are then replaced take that log, so consumers get 72000 for changes that should be retained.

**Cause.** A seat with no log always preferred the primary's.

**Fix.** It begins with the other replica's, if that goes further back and reaches the primary's.

**Test.** `TestChoose`.
