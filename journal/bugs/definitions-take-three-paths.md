# A definition was stored in another way on one shard, or by a block (open)

**Found by** independent testers of notifications, of growth, of schemas and of the design, in release 0.4.0.

**How it showed.** In seven ways:

| Made | Result |
|---|---|
| On one shard, a trigger of the extension `tcn` | Its notifications reach nobody, and the write is not refused |
| On one shard, a `TRUNCATE` trigger with a dynamic `NOTIFY` | The same |
| On one shard, a trigger with `NOTIFY` | Each write gets 0A000. `pg_notify` works |
| Before a second shard, a policy that picks a reference table's row by an order with ties | The shards pick different rows, so one query shows rows of both choices |
| Before a second shard, a trigger that reads `CURRENT_TIMESTAMP` | Writes on several shards get 0A000 |
| Before a second shard, a materialized view whose function reads a sharded table | Each `REFRESH` gets 0A000 |
| In a `DO` block, a trigger's function with `NOTIFY` or `CURRENT_TIMESTAMP` | Each write gets 0A000, or each on several shards |

`shard add` named none of these.

**Cause.** A router rewrote a definition only if it was a statement of its own, on several shards. `Plan.routeCollected` dropped every `Refusal` on one shard, even those about notifications.
And `foresee.Refusals` tried one key, and no `REFRESH`.

**Fix.**

| Path | Now |
|---|---|
| One shard | It stores the same text as several |
| A function or a policy that code makes | After the repeat, every shard replaces it with the router's form of what shard 0 then has. So a later `ALTER` or drop in the same code holds. A block of DDL alone takes that path if it has such a policy |
| A view that needs an order, in a block of DDL alone | It is refused, as it already was in other code |
| `tcn` | The refusal holds on one shard too |
| DDL that only a lone shard may run, such as that `TRUNCATE` | Its transaction commits in two phases. PostgreSQL itself refuses to prepare one that has run `NOTIFY`, however the text was made |
| What is stored already | Shard 0 gives the join its policies and views as statements, and the router plans each. The first join names those that it would store otherwise, and no flag passes them. It also names triggers that read their own shard's time, and materialized views that reach a sharded table |

The last also finds a policy from before its table became a reference table. On a cluster that has grown, `shard add --check` names such policies.
A stored order must be known again in PostgreSQL's printing, which has no positions and drops needless casts (`asPrinted`).
An independent tester of the fix found two faults: an aggregate's order is printed with its argument's cast, so the join named policies that were sound; and a block's policy was at first refused, though 0.4.0 took it.

| Not chosen | Why |
|---|---|
| Let the join rewrite them | It runs for an operator, who need not own them |
| Refuse each statement across shards under such a policy | The router can't tell which policies bind a role. An upgrade would stop queries that mostly have no ties |
| Stop later joins too | Their shard is listed before it joins, and they make nothing worse |
| Watch the `TRUNCATE` as dynamic SQL | A node watches no step of DDL |

**Cost.** DDL alone: one query and one more command for each such function in code, and a second phase for a lone shard's DDL with unread code. A transaction can't both have that and export a snapshot. A lone shard's triggers now read one setting for the time.

**Still open.** A cluster that 0.4.0 grew keeps such a policy until it is defined again, and only `--check` says so. So does any cluster of several shards whose policy is older than its reference table's conversion. No test shows the wrong answer that is left.
A function that code gives to a role which its caller can't act for stays as it was written, and is refused when it runs. A policy that the same code renames gets no order, which `--check` names.

**Test.** `TestALoneShardsDefinitionsOutlastItsGrowth`, and `TestAJoinNamesTriggersThatReadTheirOwnClock`.
