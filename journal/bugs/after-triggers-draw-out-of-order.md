# An audit log's serials are not in the order of its rows (open)

**Found by** the developers, who took it for a limit. An independent tester of the known list then showed it in release 0.3.0.

**How it shows.** An `AFTER` trigger logs each row of one insert under a serial. The last row, on another shard, gets the lowest.

**Cause.** Each shard gets its rows at once, and fires their triggers alone.

**A failed fix.** A `VALUES` list went to its shards one run of rows at a time, if its triggers drew. An independent tester of that found that it deadlocked with `LOCK` and DDL, which take the shards in order, and that 5,000 rows took 8 s and not 0.4 s.
Locking the tables first ended the deadlock, but not that cost to every audited table. Queries and `COPY` were not covered either. It was undone.

**Left to try.** Let every shard store its rows, and then pause between their triggers. That takes a trigger of ours on the table, and as many round trips.

**Test.** `TestWhatShardsDecideAlone/draws_of_AFTER_triggers` is expected to fail.
