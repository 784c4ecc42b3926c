# DDL in functions, and beside rows in `DO`

**The problem.** On 0.3.1, pg-boss and pgmq stopped where a function makes a queue's table, and goose at a block that reads rows and alters a table, all with nothing sharded.
Only a block of pure DDL worked, since every shard could run that alike.

| Option | Result |
|---|---|
| Run the code on every shard | Not built. Its rows and its branches would differ. |
| Guess from the text that code may have DDL, and take the lock of all DDL first | Not built. A trigger that makes a partition once a month would raise the catalog's version at each insert. |
| Let the shard refuse, and run the statement again as DDL | Not built. It takes a savepoint for each statement, and draws from sequences twice. |
| One `begin_ddl` and `end_ddl` around the whole statement | Not built. Rows would be written to tables that lack their guards' triggers and their definitions in the change stream. |
| **Run it on shard 0 under the watch, bracket each command there, and have the others repeat them** | Kept. A statement that runs no DDL pays only what dynamic SQL does. It needs nothing new between routers and nodes. |

## Why it is right

1. **The code sees what one PostgreSQL would.** It runs under [the watch](watching-dynamic-sql.md), which refuses any use of sharded rows, and shard 0 has all other rows.
   DDL locks and scans sharded tables too. So the locks and counters are checked before each command, and what the command adds is [audited](auditing-scans.md) and then excused. The trees are judged as always.
2. **Each command is checked as a statement would be.** The first and the last event trigger call `begin_ddl` and `end_ddl`. Code can't call an event trigger's function, and the permit holds only for that stack.
3. **Nothing commits unrepeated.** Each command is a row of `zoneproof.code_ddl`, so an exception handler takes both back. A deferred trigger refuses a commit while a row is left.
   Only a router's step, flagged as DDL and with one exact text, deletes them. That step also tells the node, before any commit, that its catalog is changing. A router of 0.3.1 never sends it, and its commit is refused.
4. **The others run the same commands,** in the same order, from the same schema, under the same role and the recorded settings. Shard 0 [refuses](../bugs/repeated-ddl-sees-a-later-state.md) one whose rows could depend on any other state. The usual comparisons follow, and the commit has two phases.
   So failovers, moves, joins, backups and the change stream meet only ordinary DDL.
5. **No command needed a router's help.** Shard 0 refuses one that changed a reference table, or a table with a global index or a spanning constraint. For any other sharded table the router allows a list of forms,
   planned under the catalogs from before and after. The other shards have no rows of the remaining tables.

The text comes from PostgreSQL's context, which escapes nothing. It is taken only if no longer reading parses. A string of several commands must have only kinds that surely fire an event trigger, or surely don't.

## Costs and limits

- The lock of all DDL is taken in mid-statement, after rows' locks. That can deadlock, as a later statement of a transaction can, and gives 40P01.
- A function whose DDL is in a branch that never runs used to cost nothing. It is now dynamic SQL, unless its statement uses sharded tables.
- pgmq's `metrics` is refused, since it reads `reltuples` in code. Its script installs statement by statement, but not in one transaction, where it may set `search_path` both locally and for the session.

**A wrong guess.** The check for unlisted settings weighs their memory, and took the settings that DDL leaves for a client's. Subtracting them was not enough: a handler takes back the sum, but not the setting. They are now made before the first weighing.
