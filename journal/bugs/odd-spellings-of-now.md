# Odd spellings of `'now'` read each shard's own clock (fixed)

**Found by** reading the code, after the read cache had missed `'10:00today'`.

**Cause.** Routers, nodes and shards each had their own searches for the four time words, and none followed PostgreSQL's parsers. So these ran on several shards, where they should have been refused:

| Missed | Why PostgreSQL takes it |
|---|---|
| `'_now'`, `' now()'`, `'10:00today UTC'` | A word ends at anything but a letter, and most punctuation is skipped |
| A parameter of 300 tabs and `now` | Only the fields have a limit on their length |
| `'{n\ow}'`, `'(,n"o"w)'` | Arrays, ranges and rows drop their quoting first |
| In `COPY`, `\156ow`, `\tnow`, or a word with CSV's quotes inside | The router searched a line before it decoded the fields |
| `'_now'::varchar` or `'[now,)'::text`, cast in a default or a check | Only casts from `text` to a plain time were looked for |
| `'(now,now)'` as a row of an enum and a time | The router's trial misspells both words, and the enum rejected its own first |

**Fix.** Package `sql/timeword` now answers for all of them, in two ways.

- `In` finds a word between non-letters, with any quoting inside it. That is wider than PostgreSQL, so it serves where a type then decides: statements, parameters and `COPY`.
  Stored text never leaves its shard, so the domain `zoneproof.timeless` has the same rule in SQL.
- `IsTime` is for a string in a function's body, whose type nobody can be asked for. It takes arrays, ranges and rows apart, and parts a time into fields as `ParseDateTime` does.
  Every field must be one that a time can have, so `'now playing'` is text. Bodies are read by the lexer first, so a call of `now()` is no string.

In dynamic SQL, such a string counts only if the statement's tree also has a constant that holds a time.

**What didn't work.** The first `IsTime` took a short number for a Julian day only right after `J`. The fuzz found `'julian now 12'`.
The domain's check first called a function of ours, which nodes took for a user's code, so they cached no read.

**Limits.** Both come from not knowing a type in a function's body.

- A string that is a valid time, such as `'Today!'`, counts as one, as `'today'` always has. It doesn't if it is cast to `text`, or given to `||`, `LIKE`, `format` or their like.
- `IsTime` knows PostgreSQL's zones and the tz database's, but no abbreviation that a session makes up, as with `SET TimeZone = 'FOO3'`. Taking any word for a zone would refuse `'now playing'`.

**Tests.** `FuzzAgainstPostgreSQL` asks stock PostgreSQL which of 30,000 values read the clock, by reading each under two zones.
Also `TestAShardFindsTheTimeWordsThatARouterDoes`, `TestUsersTextIsNoTime` and `TestWhatCodeMayDoAndSee/odd_spellings_of_now`.

**Made-up zones.** An independent tester of the known list showed in release 0.3.0 that one transaction stored two dates for `'today FOO'`.
Now any word may be a zone's name, but only while the session or a function has such a zone, or the code sets one. Dynamic SQL then keeps to the first shard too, and backends keep no plan for the next transaction.
The test is `TestWhatShardsDecideAlone/today_in_a_made-up_zone`.
