# Constraints, conditions and arguments' defaults read their own shard's time

**How it showed.** `SET at = now()` broke `CHECK (at <= now())`, and a trigger with `WHEN (NEW.at >= now())` didn't fire. The rewrite of `now()` also struck it in `FROM`, and a user's own `now()`.

**Cause.** The catalog listed such expressions only if they called users' code, and the rewrite works on tokens.

**Fix.** The catalog lists those that read the time, and they run only where the shard's time is the transaction's. So does `now()` in `FROM`, or where a user's function has that name. A trigger's stored text leaves those two alone.

Refusing every write to a table with such a check on several shards would stop its bulk loads. A check only passes or fails, so shards may each use their own time while nothing in the transaction shows one. After that it can't ask for the time.

**What remains.** In such a write, a row whose value lies between the moments at which two shards began is judged by its own shard's.

**Cost.** A write that uses `now()` on a table with such a check is refused on a second shard, though the check would often have passed.

**Test.** `TestWhatCodeMayDoAndSee/other_clocks`.
