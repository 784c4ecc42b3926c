# `date(x)` and `x::date` were taken for two keys of a group

**How it showed.** Across shards, `SELECT date(at) ... GROUP BY at::date` got 0A000, as it did in 0167ef1. While fixing that, the developer found that `GROUPING SETS (at::date, date(at))` gave nulls where PostgreSQL gives dates.

**Cause.** PostgreSQL compares expressions once it has analyzed them. A router compares them as they were parsed.

**Fix.** The router takes the two forms for one key.

**Not changed.** An output that spells a key differently in another way, such as `g.at::date` for `at::date`, is still refused.

**Test.** `TestWhatCodeMayDoAndSee/ordinary_casts`.
