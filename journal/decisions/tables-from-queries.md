# `CREATE TABLE AS` and `UNLOGGED`

**The problem.** Real programs were tried on 0.3.1. River, Synapse and pgmq stopped at `CREATE UNLOGGED TABLE`, and golang-migrate's tests at `CREATE TABLE AS`, with nothing sharded.

## A table from a query

| Option | Result |
|---|---|
| Run it whole on shard 0, and `WITH NO DATA` on the others | Not built. It serves only queries with no sharded table, so `INSERT ... SELECT` would be needed beside it. DDL would also run users' code, which the watch of dynamic SQL doesn't cover. |
| **Make the empty table on all shards, then insert the query's rows** | Kept. Both are statements that a client could send in one transaction, so failovers, moves, joins, dumps and the change stream need nothing new. Whatever the insert can't get right is refused, and the table goes with it. |

PostgreSQL derives the columns, so types, modifiers and collations are its own. A shard allows only the spelling that ends in `WITH NO DATA`, from a router.

Two statements differ from one in three ways:

- **The new table can hide a name in its query.** With `near` before `far` in the path, `CREATE TABLE items AS TABLE items` would read the new, empty table. That is refused, if the query has
  the bare name, even in a string, and a later schema has a relation or type of that name.
- **`IF NOT EXISTS` must skip the insert.** The router looks first, and then either does nothing or creates without that clause. A rival that creates the table in between gives 42P07, as it
  can on PostgreSQL. Reading the notice would have failed under `client_min_messages`.
- **A `WITH` that writes** must move to the top of the insert.

## `UNLOGGED`

| Option | Result |
|---|---|
| Really leave it unlogged | Not built. Each drill would empty it, and a replica could not read it. |
| `SET LOGGED` from the event trigger | Not built. It would reach `DO` blocks too, but an unlogged file would exist meanwhile, which rewinds have tripped over. |
| **Blank the word in the text** | Kept. Errors keep their positions, and shards still refuse anything unlogged. |

## Not done

Materialized views. `REFRESH` changes shard 0's catalog alone, its concurrent form uses a temporary table and so can't be prepared, and dumps, joins and kept answers must all learn of them.
Nothing here was timed.
