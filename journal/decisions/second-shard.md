# A second shard for a cluster of one

**The problem.** Most clusters begin with one shard, and needed a dump and a load to get a second. A lone shard leaves out guards, so a join could not simply be allowed.

| Option | Against |
|---|---|
| Give a lone shard every guard from the start | It would refuse SQL that works today, and charge every write. Released clusters would still need converting |
| A command that converts it, and then an ordinary join | A third state, with one shard and several shards' rules, which every test of the count would have to know |
| **The first join converts it, in its own transaction** | Kept. There is no new state, and a crash leaves all of it or none (rule 16) |

## What differs, and what becomes of it

This comes from every use of `shard_count()` in the SQL, and every comparison of a count of shards with one in Go.

| A lone shard | The first join |
|---|---|
| Wraps fewer built-ins | Wraps them. So does each added shard, which is founded with a count of one |
| Has backends whose plans have folded those, or the count | PostgreSQL records no dependency on a built-in. An update of a row of `pg_namespace` drops every plan, on standbys too, and one of `pg_constraint` drops domains' checks |
| Interleaves no sequence | Lists each as interleaved among one shard, which is true as it stands. The usual locks and dealing then follow. The end of the DDL must not round its value, since others still draw then |
| Has no triggers on reference tables | Touches every object, so that the end of the DDL adds them. Their lock outlasts the writers that had none |
| Has no trigger for `TRUNCATE` | Nothing: `refuse_uncoordinated` covers such tables already, for earlier releases' sake |
| Keeps entries of global indexes and of constraints that span shards | Nothing: it always has |
| Grants every advisory lock | Nothing: rule 28 goes by founding ranges, so the wrappers and the dealer now count founders |
| Marks no table as doubted after a vouch | If that vouch has lost the join, the repeated join marks them |
| Is restored with no margin for clocks | That now counts the added shards too |
| Is sent every statement unjudged | See below |

**Nothing that was planned for one shard runs afterwards.** The row of `pg_namespace` is part of the outline, so the shard refuses every earlier version of the catalog, whatever tables a request uses.
A transaction could still go on with a new plan. The only harm that was found is that `txid_current()` would change within it. But the router fails any such transaction, rather than rest on that search.

## The check

A refusal at run time is safe, but a trigger that begins to refuse every checkout is an outage. So shard 0 gives the router the catalog that the join would leave, from inside its part.
The router's own planner then routes the plainest use of each table and function, with all keys on shard 1. No second list of rules exists to fall behind the planner's.
The catalog from before the join would not do: it lacks the strides and the wrappers, so every function that inserts a serial would seem to need shard 0.

The check before the listing is that same part, begun on shard 0 and given up. In the join it runs under the lock that keeps DDL out, so there is no window.

What would make a guard unsound refuses the join. What would only get 0A000 can be accepted by a flag, since dynamic SQL can't be proved either way.

**Limits.** It guesses the search path, and sees no application's statements. `pg_stat_statements` has those, but also every old report and every router's rewritten text.
A shard that is listed can still fail to join for what a dump loses, as any can.

## Earlier releases

Release 0.3.1 finds a topology with one founder and an added shard invalid, which keeps it out with no new format. So the listing is refused while a host, a node or a router is that old, and so is a later rollback.
