# Settings of a role and of the database

`ALTER ROLE SET` and `ALTER DATABASE SET` were refused. Installers use the second, and operators give a reporting role its timeout with the first.

PostgreSQL applies them when a backend logs in. But sessions share backends, routers take every backend to have the same defaults, and the node's own
sessions would get the database's: an owner could make them read-only, or give them a `search_path`.

| Option | Why not |
|---|---|
| Leave them in `pg_db_role_setting`, and have nodes override each when they connect | A node must know the names before it connects, and so races with the commit. `pg_dump`, decoding and release 0.3.1 connect too |
| Routers store them by a function of ours | It would have to repeat PostgreSQL's checks of privileges and values, and its spelling of lists |
| **PostgreSQL runs the statement, and the shard then moves the rows to a table of its own** | Chosen. No commit leaves a row that a backend could apply, so nothing else needs to know |

Routers read the table with the catalog, and treat its values as those of a startup message, behind the client's own. So caches, plans and `RESET` needed no change.

- **A door** keeps the login's values. Otherwise `RESET` after a move would return to what has been stored since.
- **Code** may not have such a statement. Only a router's own has the rows put back first, so a `RESET` in code would find nothing, and succeed.
- **A name with a dot** is refused. PostgreSQL lets an ordinary role store or reset one only in a backend that has loaded its library, so shards could disagree.
- **Listings.** `pg_roles` and `pg_shadow` read our table too. A catalog can't be replaced, so routers write a function in the place of `pg_db_role_setting`.
  That was first a view, which `pg_dump` forbids itself to read.
- **`CONNECTION LIMIT` and `VALID UNTIL`** are moved out of `pg_authid` likewise. PostgreSQL would count a node's backends against the first. It would ignore
  the second, but moving it too means that no router of 0.3.1 can store one.

## What remains

Release 0.3.1 applies none, so none can be stored while a process of it is seen, and a later rollback [is refused](../bugs/rollback-ignores-stored-settings.md).
Marking the roles as barred for that release would fail safely, but would shut every client out in the middle of a rollback.
