# Failovers in an outage of the storage leave a gap (open)

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** Each seat of a shard is cut off once as it leads, while the storage is away and over 1 GB of WAL is written. The whole outage becomes a gap, far below the limit on held WAL. `status` reports the gap.

**Cause.** A rewind drops the slot that holds WAL for the backups, and the next one starts at the last checkpoint. By the code, a copy does the same.

**Left to try.** Carry that slot over a rewind, as the change stream's is.

**Test.** `TestRewindKeepsTheHoldForBackups` is expected to fail. It shows the lost slot, not the gap.
