# Whose rights a statement has

## The problem

PostgreSQL folds an immutable call whenever it loads an expression, and nothing checks that the function is immutable. So a user's code runs in statements that seem to evaluate nothing:

| Statement | Runs the code of |
|---|---|
| Any query of a table, even an empty one | Its indexes' expressions and predicates, and its statistics |
| `CREATE TRIGGER`, `ALTER TABLE`, `pg_get_partition_constraintdef` | A partition key. `SET NOT NULL` also folds the checks |
| An index's build | The statistics too, as it plans its workers |
| `row::text`, `to_json` | A cast |

Release 0.2.0 mended [one such place](../bugs/partition-key-runs-as-superuser.md), and each later feature added another. The fault was to judge each statement by what it appears to do.

## The one way

Whatever opens a user's table for somebody else does so in a **runner**: a `SECURITY DEFINER` function that belongs to the table's owner (`09_runners.sql`).

| Option | Verdict |
|---|---|
| `SET ROLE` or `SET SESSION AUTHORIZATION` | Any function can undo those. Inside a `SECURITY DEFINER` function, none can |
| A session that logs in as the owner | It would not share the client's transaction, locks or cut |
| Refuse wherever another role's table has code | An application's role rarely owns its tables, so a check that calls a function would stop its foreign keys |
| A runner made for each use | Fine under DDL's lock. But `status` reads a cut and can make nothing, and a foreign key would write to the catalogs with each row |
| Runners that DDL keeps for the owners who need them | **Chosen.** Those are the owners of reference tables and of tables whose constraints span shards |

`read_as` is read-only, and rolls back whatever its code has set. `act_as` is for a job that writes or locks. Only the superuser may call either, and no function passes them a client's text.
A move's session makes runners of its own with the same `define_runner`, since it sends thousands of statements at once and also gives up its `session_user`.

Three things keep a runner from being turned around:

- **Its owner could alter it**, say to `SECURITY INVOKER`. Each call first checks its row of `pg_proc`, and no DDL ends with one changed, granted or depended on.
- **Code in it could call another.** Nobody but its caller may execute one.
- **Code in it keeps the caller's `session_user`**, for which our privileged functions act. Those refuse if the stack has a runner or a user's function (`refuse_code`).

Row security is lifted only from the owner whose statement is running. Otherwise its views would show all rows to the next owner's code.

A client's foreign keys, unique probes and repeated edits use a runner only if the table has code and another owner. `has_code` lists what is safe: built-in functions that only compute. So the usual table keeps its prepared statements.

Probes and repeated edits mostly follow the client's own write, which has run the same code as the client. So they stay with the client if its statement names the table, and calls no definer that writes. Otherwise they do unless it may have come to an owner that it doesn't trust: by [a foreign key between two owners](../bugs/unrelated-key-takes-copies-from-the-client.md), or by [a definer's function](../bugs/definers-write-is-checked-as-the-caller.md).
The first version always took the owner. An independent tester showed that a check on `current_user` then failed off shard 0, and that lifting forced row security made writers of different rows wait for each other.
It also overlooked domains, and failed for any owner with no `USAGE` on its schema. A table with no code is now left to the caller in that case.

## Every statement that had more rights

These now run as the owner:

| Who sends it | Statement | It had | May write |
|---|---|---|---|
| Any DDL, `shard_table`, `reference_table`, `global_index` | Repairs: guards, replica identity, triggers | The client's role | That DDL alone |
| A join | The same repairs | The superuser | Likewise, and the tables must stay empty |
| Any DDL | The search for `now` in a validated check's rows | The superuser | No |
| `shard_table` | Whether there are rows | The client's role | No |
| `shard_table` | Deleting and storing the rows | The client's role | Those rows, by count |
| `reference_table` | Reading and comparing the copies | The client's role | No |
| `status` | Comparing the copies | The operator's role | No |
| A write of a reference table | Repeating its edits and locks, cascades included | The client's role | Yes, and the router compares the edits |
| A foreign key that spans shards | Checks, validation and actions | The client's role | As in PostgreSQL |
| A unique index that spans shards, `check_constraints` | Listing keys; looking for rivals | The client's role | No; rolled back |
| `refresh-collations` | Writing out a partition's bounds | The superuser | No |

These did so already: the tests of `refresh-collations`; a step's and a join's reads and writes of rows, which are counted; the surveys of `--check` and `rebalance`, which are rolled back; and the deletes after a vouch, which are now counted too.

These keep their rights:

| Statement | As | Why no code gains by it |
|---|---|---|
| Autovacuum, a new primary's `VACUUM` and `ANALYZE`, `REINDEX` in `refresh-collations`, a move's `CREATE INDEX CONCURRENTLY` | The superuser | PostgreSQL takes the owner's role itself, and we make the transaction read-only |
| `COPY table TO`, in a sweep, a global index's build and a snapshot | The superuser | It has no plan, and only a superuser can make an output function. A snapshot that needs a query refuses a table with such code |
| `COPY table TO`, in a dump | The operator | The same, and `row_security` is off |
| Decoding | The superuser | It calls only output functions, and has no row filter |
| `pg_dump --schema-only`, the catalog, migrations, `changes restart`, what follows a vouch or a restore | The superuser, or the operator | They read catalogs and print expressions, which folds nothing |
| `LOCK`, `pgrowlocks`, sizes, `DROP TRIGGER`, `DROP INDEX`, `ALTER SEQUENCE`, `setval`, a join's `OWNER TO` and `GRANT` | The superuser | They load no expression |
| `CREATE TRIGGER` and `ENABLE TRIGGER` for truncation, rows' sizes and copies | The superuser | Only on tables with no partition key |
| Backups, restores, `backup verify`, copies, rewinds, scrubs, comparing seats, warming | The node | They read pages |

**The role that builds a joining shard** still runs what `CREATE TABLE` and `CREATE INDEX` fold. Each owner could not make its own objects, since it may since have lost the right to: to create in a schema, to refer to a table, or to attach a partition.
`zoneproof_builder` exists only inside the join, on a shard with no rows, and is a member of no role. Its code can do no DDL, since the permit covers one statement up to its semicolon. The tables must be empty afterwards,
every sequence is set again, and the roles are compared with shard 0's. So it can read nothing and leave nothing, but for planner statistics until the first `ANALYZE`.

## What remains

- `load` is a client, and uses logins in place of runners. [A few of its statements](../bugs/load-runs-other-roles-code.md) would keep the loader's rights, so it stops at those that have another role's code.
- A client that a reference table's policies limit lists its `FOR UPDATE` locks there as itself, so that it learns of no hidden row. It is [refused](../bugs/cascades-lock-runs-code-as-the-client.md) if it may not have named that table.

A row of over 1 MB is measured with `to_json`, as its writer. That runs no other role's code, since a cast to `json` through a function is refused.

## The test

`TestNoCommandOrUpkeepRunsOneRolesCodeAsAnother` has a function that logs its role in each place that PostgreSQL may evaluate, and runs the commands and the upkeep beside it.
It fails for a command of the binary that it has neither run nor been given a reason to skip.
