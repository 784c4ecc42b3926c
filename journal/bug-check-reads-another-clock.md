# Constraints, conditions and arguments' defaults read their own shard's time (partly open)

**How it showed.** `SET at = now()` broke `CHECK (at <= now())`, and a trigger with `WHEN (NEW.at >= now())` didn't fire. The rewrite of `now()` also struck it in `FROM`, and a user's own `now()`.

**Cause.** The catalog listed such expressions only if they called users' code, and the rewrite works on tokens.

**Fix.** The catalog lists those that read the time, and they run only where the shard's time is the transaction's. So does `now()` in `FROM`, or where a user's function has that name. A trigger's stored text leaves those two alone.

Refusing every write to a table with such a check on several shards would stop its bulk loads. A check only passes or fails, so shards may each use their own time while nothing in the transaction shows one. After that it can't ask for the time.

That refused too much: a table with `CHECK (born <= current_date)` and a `DEFAULT now()` took no `INSERT` on two shards. Many checks read only the date, and shards agree on that. So those run anywhere. The shard is given the
transaction's time, as for a trigger, and fails the statement with 40001 if its own date is another.

**Open.** Under a check of the time of day, a row whose value lies between the moments at which two shards began is judged by its own shard's. The same value can pass on one and fail on the other.

| Option | Why not |
|---|---|
| Refuse these writes too | Such a table could not be loaded, nor updated without its key |
| Store the check with the expression that triggers use | Tools that compare schemas would find every such check changed, and a new partition would no longer match an older parent |
| Add a hidden second check with that expression | It stops a false pass, but the first check still fails a valid row |

**Cost.** A write that uses `now()` on a table with a check of the time of day is refused on a second shard, though the check would often have passed.

**Tests.** `TestNoCheckReadsAnotherDateThanItsTransactions`, and in `TestWhatCodeMayDoAndSee`, `other_clocks` and `checks_of_the_date`. Its `a_check_of_the_time` is expected to fail.
