# Keeping the parts of a sequence level

**Problem.** Each shard draws from its own part of an interleaved sequence, so a quiet shard fell behind without bound. One session stored 200 rows under one key and got up to 399, and five seconds later got 2 under another.
`ORDER BY id DESC` then gave an old row as the newest, and a reader of `id > last` missed every row of the quiet shard. No setting of PostgreSQL gives one session a falling value.

| Option | Verdict |
|---|---|
| Draw everything on shard 0 | Exact, but every checkout would need that shard and a round trip |
| Blocks of values for each router | Routers would hold state that a crash loses, and could serve no trigger or function |
| Nodes report every part to every router each second | It grows with shards times routers times sequences, and leaves a second in which a session's values fall |
| Read a part's position from the WAL | Free, but PostgreSQL logs 32 values ahead, so each change of shard would waste 32 steps |
| A level for each session | Right for a session, but an application's pool has many |
| **A level for each router, carried by its requests** | Chosen |

**How it works.** The planner lists the interleaved sequences that a statement and its code may draw from. In the statement's own pipeline, the node uses up values as far as the router's level, and afterwards reads its own for the reply.
Three times a second one router takes the furthest level to every shard, and each forgets one that all have reached. So an idle cluster sends nothing, and a statement that draws nothing pays nothing.
One that draws pays one or two small statements on its backend, and no round trip. [What that costs](cheap-levels.md) has its own entry.

**A lost router.** A primary lists each sequence that it draws from. It forgets one when a round brings a further level, whose own shard has it listed, or when a router says that all shards have its level, which is one more call at the end.
Being asked would not be enough, since a router can be lost halfway through a round. If no round asks for a second, the primary reminds one router each second, in turn. That one fetches the level and posts it as usual, so the board still paces the rounds.
A reminder has only names, since a level that a transaction saw may be of DDL that was rolled back.

**A lost primary.** [Its list is lost with it](../bugs/level-lost-with-its-router.md). To store that would cost each draw a write, so a new primary takes every sequence for listed.
It begins after 1 to 2 s, when the held requests have run, and lists 100 a second, since a call about thousands would outlast a round's patience each time. A failover thus costs a round or two for each 100 sequences that have been drawn from.

**No value twice.** A part catches up only by `nextval`, so levels can waste values but never give one again. A part that a vouch has stopped tells no level, or the others would follow it to the end of the range.

**Going back.** A level from before a `setval` or a `RESTART` would undo it. So a level names the setting that it belongs to, by a pair that each of those raises, and that [a hidden twin](../bugs/serials-miss-a-level.md) keeps. A part ignores a level of an earlier pair.
A rollback of DDL may hand a pair out again, so a transaction keeps its levels to itself once it has done DDL or a `setval`.
Using the catalog's version for the pair was simpler, but any DDL would then have let a session's values fall.

| Trap | Answer |
|---|---|
| Catching up before the `Bind` would lock the sequence before its table, and deadlock with `TRUNCATE ... RESTART IDENTITY` | It comes between the `Bind` and the `Execute` |
| Sessions that each measure a gap and skip it overshoot, and the other shards then follow that | Each draws until it has arrived, so it overshoots by one value at most |
| A shard that was migrated after a `setval` has a lower pair for good | The router's call has it take over the higher one |

**Limits.** Two routers' clients are ordered only after about a second. A session that changes shards with each row uses up to N values of the range for it.

**Tests.** `TestSequences/serials_keep_level` and `serials_that_are_set`, `TestAPartFollowsOnlyLevelsThatStillCount`, and those of `router/emulate/sequence`.

## Values in the order of the rows

ORMs sort the ids that an `INSERT` returns, to pair them with their objects. So for an `INSERT` or a `COPY` into several shards, the router
gets the values beforehand, in the order of the rows. That covers identities, and any default of a column or a domain that draws from a
sequence or reads the running clock, itself or in a function. It also covers such a call in `VALUES`, or in an output of the `SELECT`.
Two transactions that set one interleaved sequence take turns, and the catalogs show its declared increment.
