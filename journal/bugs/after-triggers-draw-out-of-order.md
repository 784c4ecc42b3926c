# An audit log's serials were not in the order of its rows (open for queries and `COPY`)

**Found by** the developers, who took it for a limit. An independent tester of the known list then showed it in release 0.3.0.

**How it shows.** An `AFTER` trigger logs each row of one insert under a serial. The last row, on another shard, gets the lowest.

**Cause.** Each shard gets its rows at once, and fires their triggers alone.

**Fix.** If a trigger draws or reads the running clock, a `VALUES` list goes to its shards in the order of its rows, one run of rows at a time.
That is done only where nothing can tell those statements from one: no code reads or changes a table's rows, there is no `DO UPDATE` or constraint across shards, and no table that it writes refers to the rows.
An independent tester of the fix found that a list which began on a higher shard deadlocked with DDL. It now first locks its tables in the order of the shards, but for those in a schema that its role can't use.

**Cost.** A round trip for each change of shard. On three overloaded cores, 1,000 rows of mixed keys on two shards took 2.8 s, against 0.2 s as a query.

**Still open.** The lists that are left out, `INSERT ... SELECT`, `COPY` and deferred triggers. A query would be computed whole for each run.
Left to try: let every shard store its rows, and then pause between their triggers, which takes a trigger of ours on the table.

**Test.** `TestWhatShardsDecideAlone/draws_of_AFTER_triggers`. Its last step is expected to fail.
