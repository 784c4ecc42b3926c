# Some code tells of one shard (partly open)

**Symptom.** One transaction writes rows on two shards, and a default or a trigger stores `txid_current()` in each. The rows get two ids, and another transaction may get either on another shard. So does `xmin`.
And dynamic SQL whose text comes from a table can read one shard's `reltuples`, sizes or sessions.

**Cause.** Each shard is a PostgreSQL with ids and statistics of its own. A router gathers or refuses only what it can read in a statement, its values and its code.

**Fixed** for `pg_stat_activity`, `pg_stats` and the other views that no router gathers. After dynamic SQL, the shard refuses a transaction that holds a lock on one. That costs one more reading of `pg_locks`.

**Open for the other statistics**, since they leave no such trace. A function of sizes keeps no lock, and a lock on `pg_class` doesn't say whether `reltuples` was read. Our own checks lock `pg_locks`, and a statement
whose counters or sequences were gathered locks those views too. What is left is to refuse all dynamic SQL, or to revoke the catalogs from every client.

**Open for ids.** Code uses one to tell transactions apart, and to compare with its shard's snapshot, as the reader of an outbox does. Shards count independently, so no number serves both on two of them.

| Option | Why not |
|---|---|
| Share the first shard's id, as the time is shared | Tried, with a default that prefers a setting. Shard 1 stored 765 after its reader had reached 1061, so the reader lost the row. Another transaction there had 765 too |
| Put the shard's number in the high bits | Ids no longer collide, but a shared one is still out of order on the second shard |
| Take every id and snapshot from shard 0 | Every audited write would need shard 0, so `REPEATABLE READ` would be refused on the others. New ids would repeat those that earlier releases stored |
| Refuse such code in a transaction on several shards | That stops those writes to any table with the usual audit trigger, and two shards' transactions could still get one id |

**Tests.** `TestPartsOfTheWhole` in `internal/router/differential`: `statistics in code`. Its `named by a row`, and `transactions' ids/in a default`, are expected to fail.
