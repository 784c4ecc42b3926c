# `CREATE TABLE AS`, `UNLOGGED` and materialized views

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

## Materialized views

Five published schemas stopped at one. A view is made as a table from a query is: empty on all shards, and then filled, by a `REFRESH` on shard 0.
It stays unpopulated on the others, so a read that reaches the wrong shard is an error.

| `REFRESH` runs as | Result |
|---|---|
| DDL, with `WITH NO DATA` on the other shards | Not built. It would hold the lock of all DDL for as long as its query runs, and raise the catalog's version. It could never be concurrent, since DDL is prepared. |
| A statement whose query the router reads from the catalog | Not built. It spares 15 ms, but functions run there under another role and search path, and each shard would need a second guard. |
| **Dynamic SQL on shard 0** | Kept. The watch refuses any use of a sharded table, at any depth. The backend is then discarded, and its temporary schema with it. It works in triggers too. |

It changes only a file's number and `relispopulated`, which no router holds and no fingerprint covers. A shard allows it only under the watch, along with the three
statements that the concurrent form runs on its temporary tables. The read cache sees a commit to `pg_class`, or to the view's file.

**Still refused.** PostgreSQL can't prepare a transaction that has used a temporary table, even in a savepoint that was rolled back. Running the plain form in its place would lock readers out.

**Found on the way.**

- Migration tools hold a session's advisory lock, beside which all dynamic SQL was refused, in case it took a transaction's. Now it is refused only once it has asked for one.
  If it waits for its own session's key, the search for deadlocks finds that after 5 s, and it is refused then.
- A merged query's probe of its inputs' types opened the view on any shard. It now plans no scan.
- `LOCK` can't name a materialized view, so a concurrent build of its index takes the lock by a `COMMENT` that changes nothing.

**Not done.** Nothing here was timed. The watch at first [missed the view's own query](../bugs/materialized-view-tells-of-one-shard.md).
