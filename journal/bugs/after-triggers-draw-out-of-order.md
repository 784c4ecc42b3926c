# An audit log's serials were not in the order of its rows (fixed for plain audit triggers)

**What remains is a [stated limit](../../docs/sql.md#what-differs-from-one-postgresql).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** the developers, who took it for a limit. An independent tester of the known list then showed it in release 0.3.0.

**How it showed.** An `AFTER` trigger logs each row of one insert under a serial. The last row, on another shard, got the lowest.

**Cause.** Each shard got its rows at once, and fired their triggers alone.

**A failed fix.** A `VALUES` list went to its shards one run of rows at a time, if its triggers drew. An independent tester of that found that it deadlocked with `LOCK` and DDL, which take the shards in order, and that 5,000 rows took 8 s and not 0.4 s. It was undone.

**A fix that was too wide.** Shards then took turns, as below, for any trigger that drew. An independent tester of that found two regressions. Triggers locked the log in the order of the rows, so 24 `LOCK`, `ALTER TABLE` and `TRUNCATE`
commands met 22 deadlocks. And a trigger that also updated a total deadlocked with writers that go in the order of the shards, though all rows were sorted. The tester also found that an upsert took no turns for an `AFTER UPDATE` trigger.

**Fix.** Each shard still stores all its rows in one statement, in the order of the shards. Before each run of them it also stores a row of `zoneproof.turns`, from a `WITH` query that it reads a row at a time.
PostgreSQL queues that row's trigger among the user's, and it pauses there. The router resumes the shards in the order of the rows, and gives each the levels that the others have reached.
For a query, it first asks one shard for the rows' keys.

Turns leave the order of the shards, so nothing may wait during one. They are taken only for [a listed form](../../docs/writes.md#multi-row-insert): one trigger that stores one row in a log, under its serial.
The router checks the code, and asks a shard about foreign keys, unique indexes and other triggers. Once all rows are stored, each shard in order locks the log and then its sequence, as its trigger would have.
It does so only if its counters show that the trigger will fire. So there are no turns with `track_counts` off. All other triggers fire shard by shard.

**Cost.** Only such an insert on several shards pays: about 3 ms for each change of shard, a round trip to each shard, one for the check, and two for a query. On busy cores, 20 rows that alternate between two shards took 87 ms and not 47.

**Still open.**

| Case | Why |
|---|---|
| A trigger that locks rows; a foreign key or another trigger on either table; a log's unique index without the serial | It could wait for a row out of the shards' order, and deadlock |
| A trigger with a condition, several statements, other calls or dynamic SQL; partitions | Its locks are not known beforehand. Taking more than it needs would add waits |
| Over 200 turns, or a query of over 10,000 rows | What a trigger draws is known only once it has run, so each change of shard needs a message. 5,000 rows would hold their locks for 10 s, which is why the first fix was undone |
| `COPY` | It can have no `WITH` query, so nothing of ours is queued among its triggers |
| After DDL in the same transaction, or while DDL waits for the sequence | No other backend can use the sequence, and a paused one can't bring it level |
| Under `quote_all_identifiers`, or with a quote in the sequence's name | The check goes by the default's printed text. A tester of the narrowed fix found this |
| Deferred triggers, `UPDATE` and `DELETE` | No time |

`TRUNCATE log RESTART IDENTITY` can deadlock with audited inserts, for [a reason of its own](trigger-locks-a-sequence-before-its-table.md). It did so as often before there were turns: 3 times in 8.

**Tests.** In `TestWhatShardsDecideAlone`: `locks_of_AFTER_triggers` and `draws_of_AFTER_triggers`. The latter's `in_bulk` and `with_a_condition` check the stated limit. The other open cases have no test of their order.
