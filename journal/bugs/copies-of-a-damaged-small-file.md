# One damaged small file spoiled every copy

**Found by** an independent tester of storage and recovery. A tester of the core read of the empty histories.

**How it showed.** With one wrong byte in the primary's `postgresql.auto.conf`, a new disk copied again and again, and never started. The
primary kept the lead. A zeroed `PG_VERSION` or history file did much the same.

**Cause.** Only pages and `pg_control` were verified. A running PostgreSQL doesn't read the other files again.

**Fix.** A copy or a rewind writes `PG_VERSION` and an empty `postgresql.auto.conf` itself. It checks the sums of the file maps, prepared
transactions, slots and replication origins. If one is as bad when read again after a checkpoint, or the last history can't be parsed, a copy
tells the primary that it is damaged, and that gives way. A copy derives the earlier histories from the last. It used to leave them empty,
and would have given them so to a seat that returned from an old epoch.

We did not blame the primary for every copy that fails to start. One machine's bad setting would then make two sound seats sick in turn.

**Cost.** What a superuser has set by `ALTER SYSTEM` no longer passes to a rebuilt seat.

**Tests.** `TestRebuiltSeatWritesItsOwnConstantFiles`, `TestCopyBlamesThePrimaryForADamagedSmallFile` and `TestCopyHasTheHistoriesOfEarlierEpochs`.
