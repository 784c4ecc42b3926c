# Constraints, conditions and arguments' defaults read their own shard's time (partly open)

**How it showed.** `SET at = now()` broke `CHECK (at <= now())`, and a trigger with `WHEN (NEW.at >= now())` didn't fire. The rewrite of `now()` also struck it in `FROM`, and a user's own `now()`.

**Cause.** The catalog listed such expressions only if they called users' code, and the rewrite works on tokens.

**Fix.** The catalog lists those that read the time, and all but constraints run only where the shard's time is the transaction's. So does `now()` in `FROM`, or where a user's function has that name.

A constraint reads the time that the router shares with triggers. After each DDL the shard wraps every reading of the time in the constraint's stored tree, in a node that PostgreSQL prints as one
expression and evaluates as another. So `pg_get_constraintdef` and dumps show what was written, and an earlier release can still lead the shard. DDL begins by unwrapping those of tables,
since PostgreSQL compares trees when it merges a child's constraint with its parent's. For `CURRENT_DATE` and `age`, the shard fails the statement with 40001 if its own date is another.

**Wrong at first.** The first fix refused a write that uses the time under a check of the time of day, on a second shard. That stopped `INSERT ... VALUES (k, now())` under `CHECK (at <= now())`, which
0167ef1 took. It also let each shard judge by its own clock in a transaction that showed no time, so one value could pass on one shard and fail on another.

| Option | Why not |
|---|---|
| Define `pg_catalog.now()` anew, so that the planner inlines it | Every query would pay for each row, and `CURRENT_TIMESTAMP` calls no function |
| Store the check with the expression that triggers use | Tools that compare schemas would find every such check changed |

**Open.** DDL that adds or validates a check judges the existing rows by each shard's own time. PostgreSQL does that inside the statement, before the tree can be wrapped.
A check of `statement_timestamp()` also reads its shard's clock, and is still refused on a second shard if the transaction uses the time. Both matter only for a value that lies between the moments at which two shards began.

**Cost.** A write to such a table on a second shard shares the time, which may take one more round trip. Each DDL updates two rows of the catalogs twice for each such check.

**Tests.** `TestNoCheckReadsAnotherDateThanItsTransactions`, and in `TestWhatCodeMayDoAndSee`, `other_clocks`, `checks_of_the_date` and `a_check_of_the_time`. Its `a_check_that_is_added` is expected to fail.
