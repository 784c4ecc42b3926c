# Failovers in an outage of the storage leave a gap

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** Each seat of a shard is cut off once as it leads, while the storage is away and over 1 GB of WAL is written. The whole outage becomes a gap, far below the limit on held WAL. `status` reports the gap.

**Cause.** A rewind drops the slot that holds WAL for the backups, and the next one starts at the last checkpoint. By the code, a copy does the same.

**Fix.** A rewind or a copy writes the slot before PostgreSQL starts, at the earlier of the seat's former position and the primary's. It fetches the WAL that the primary holds, if its disk has the room that a hold needs.

**Cost.** In an outage of the storage, a copy takes up to `max_slot_wal_keep_size` more WAL.

**Tests.** `TestRewindKeepsTheHoldForBackups` and `TestACopyTakesThePrimarysHoldForBackups`.
