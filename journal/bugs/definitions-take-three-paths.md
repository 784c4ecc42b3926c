# A definition is stored in another way on one shard, or by a block (open)

**Found by** independent testers of notifications, of growth, of schemas and of the design, in release 0.4.0.

**How it shows.** In seven ways:

| Made | Result |
|---|---|
| On one shard, a trigger of the extension `tcn` | Its notifications reach nobody, and the write is not refused |
| On one shard, a `TRUNCATE` trigger with a dynamic `NOTIFY` | The same |
| On one shard, a trigger with `NOTIFY` | Each write gets 0A000. `pg_notify` works |
| Before a second shard, a policy that picks a reference table's row by an order with ties | The shards pick different rows, so one query shows rows of both choices |
| Before a second shard, a trigger that reads `CURRENT_TIMESTAMP` | Writes on several shards get 0A000 |
| Before a second shard, a materialized view whose function reads a sharded table | Each `REFRESH` gets 0A000 |
| In a `DO` block, a trigger's function with `NOTIFY` or `CURRENT_TIMESTAMP` | Each write gets 0A000, or each on several shards |

`shard add` names none of these. To mend a policy or a trigger's function on several shards, define it again in a statement of its own.

**Cause.** A router rewrites a definition only if it is a statement of its own, on several shards. `withOneTime` leaves the rewritten text out on one, and `repeat.textOf` sends a block's as it was written.
`Plan.routeCollected` drops every `Refusal` on one shard, even those about notifications. And `foresee.Refusals` tries one key, and no `REFRESH`.

**Not fixed.** The cure is one function that gives the stored text on every path. The first join would run it over all definitions, and name those that change. Refusals of notifications would hold on one shard too.

**Test.** `TestOpenBugsOfALoneShardThatGrows` has the first six, and `TestOpenBugsOfPlainSQL` the last. All are expected to fail.
