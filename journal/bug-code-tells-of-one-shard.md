# Some code tells of one shard (open)

**Symptom.** One transaction writes rows on two shards, and a default or a trigger stores `txid_current()` in each. The rows get two ids, and another transaction may get either on another shard. So does `xmin`.
And dynamic SQL whose text comes from a table can read one shard's `reltuples`, sizes or sessions.

**Cause.** Each shard is a PostgreSQL with ids and statistics of its own. A router gathers or refuses only what it can read in a statement, its values and its code.

**Why it is open.** No id spans the shards, and a refusal would stop every write to a table with the usual audit trigger. Only a shard sees text from a table, and to refuse it there it would have to revoke the catalogs from every client.

**Tests.** `TestPartsOfTheWhole` in `internal/router/differential`: `transactions' ids/in a default` and `statistics in code/named by a row`. Both are expected to fail.
