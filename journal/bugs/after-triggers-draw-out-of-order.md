# An audit log's serials are not in the order of its rows (open)

**Found by** the developers, who took it for a limit. An independent tester of the known list then showed it in release 0.3.0.

**How it shows.** An `AFTER` trigger logs each row of one insert under a serial. The last row, on another shard, gets the lowest.

**Cause.** Each shard gets its rows at once, and fires their triggers alone.

**Left to try.** Where such a trigger draws, send runs of rows to their shards in turn. `COPY` needs that too.

**Test.** `TestWhatShardsDecideAlone/draws_of_AFTER_triggers` is expected to fail.
