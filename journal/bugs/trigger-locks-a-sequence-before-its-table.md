# A trigger's insert deadlocks with `TRUNCATE ... RESTART IDENTITY` (open)

**How it shows.** A trigger stores a row in a log that has a serial. A write that fires it, even on one shard, and a `TRUNCATE log RESTART IDENTITY` meet, and one gets 40P01. One PostgreSQL lets both finish.

**Cause.** A shard whose part of the sequence is behind [catches up](../decisions/sequences-keep-level.md) before the statement runs. That takes the sequence's lock, and the trigger asks for the log's only later. `TRUNCATE` takes them in the other order.
Behind a locked log, `pg_locks` showed the sequence's lock held in each of the 8 trials that deadlocked, and in none of the other 16. A client's own insert into the log never held it.

**Not fixed.** To lock the log first would make a write wait for tables that its trigger may never touch. A savepoint can't give the sequence's lock back, since `nextval` takes it for the whole transaction.

**Test.** `TestATriggersDrawBehindARestart` is expected to fail. It holds the router's spread of levels, so that the shard is sure to be behind.
