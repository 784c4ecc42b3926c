# An audit log's serials were not in the order of its rows (open in bulk)

**Found by** the developers, who took it for a limit. An independent tester of the known list then showed it in release 0.3.0.

**How it showed.** An `AFTER` trigger logs each row of one insert under a serial. The last row, on another shard, got the lowest.

**Cause.** Each shard got its rows at once, and fired their triggers alone.

**A failed fix.** A `VALUES` list went to its shards one run of rows at a time, if its triggers drew. An independent tester of that found that it deadlocked with `LOCK` and DDL, which take the shards in order, and that 5,000 rows took 8 s and not 0.4 s. It was undone.

**Fix.** Each shard still stores all its rows in one statement, in the order of the shards. Before each run of them it also stores a row of `zoneproof.turns`, from a `WITH` query that it reads a row at a time.
PostgreSQL queues that row's trigger among the user's, and it pauses there. The router resumes the shards in the order of the rows, and gives each the levels that the others have reached.
For a query, it first asks one shard for the rows' keys.

**Cost.** Only an insert on several shards whose `AFTER` trigger may draw pays: about 3 ms for each change of shard, and two round trips for a query. On three busy cores, 20 rows took 88 ms and not 34, and 250 took 0.6 s and not 0.05.
Its triggers now take their locks in the order of the rows, so two such inserts can deadlock where they would on one PostgreSQL.

**Still open.**

| Case | Why |
|---|---|
| Over 200 turns, or a query of over 10,000 rows | What a trigger draws is known only once it has run, so each change of shard needs a message. 5,000 rows would hold their locks for 10 s, which is why the first fix was undone |
| `COPY` | It can have no `WITH` query, so nothing of ours is queued among its triggers |
| After DDL in the same transaction | No other backend sees the sequence, and a paused one can't bring it level |
| Deferred triggers, an upsert that cascades, or a sequence that only dynamic SQL names | No time |

**Test.** `TestWhatShardsDecideAlone/draws_of_AFTER_triggers`. Its last step is expected to fail.
