# Many savepoints keep a seat from rewinding (open)

**Found by** an independent tester of storage, in release 0.4.0.

**How it shows.** A primary is cut off while a transaction with over 64 savepoints is open. It returns, and the next zone is lost. The shard takes no write for 10 s, plus a second for each 4 MB of WAL since the last checkpoint. The seat then gives up its rewind for a copy.

**Cause.** `ensureCleanStop` first replays the seat's own log. That standby takes no connections, and `AwaitReplay`'s only other sign is a walreceiver, which this run doesn't start. So it waits until its deadline.

**Not fixed.** A cure is to give that run a `primary_conninfo` that leads to a silent socket, and to stop `rewindAndReplay` from waiting for connections.

**Test.** `TestRewindBesideATransactionWithManySavepoints` is expected to fail.
