# A shard's restore leaves half of a transaction (open)

**Found by** the developers, who described it in the manual of release 0.3.0.

**How it shows.** A shard loses all its disks just after a commit across shards. After `backup restore-shard`, only the other shards have that commit. A unique column can then hold a value twice, and its table still serves.

**Cause.** The lost shard goes back to the end of its backups, and the others stay where they are. Nothing lists what lies between. A vouch has the same flaw.

**Left to try.** Name the torn transactions from the other shards' WAL, and refuse tables with constraints across shards until they are checked.

**Test.** `TestARestoredShardAgreesWithTheOthers/transactions` is expected to fail. It doesn't try a unique column.
