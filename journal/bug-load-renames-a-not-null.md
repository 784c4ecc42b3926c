# `load` gives a child's own `NOT NULL` its parent's name

**Open.** If a table and its parent each declare an inherited column `NOT NULL`, the child's constraint has the parent's name after a load into a cluster. A shard key is such a column.
The constraint holds as before and keeps its comment. `psql` keeps the name.

**Cause.** Only PostgreSQL 18's `CONSTRAINT name NOT NULL column` can give that name, and a router's parser lacks it. `load` runs `SET NOT NULL`, and then renames the constraint.
That mends the name unless a parent has the constraint too.

| Option | Verdict |
|---|---|
| `RENAME CONSTRAINT` | PostgreSQL refuses it for one that is also inherited |
| Declare the column in the child, or detach the child meanwhile | The column becomes local, and would outlast a `DROP COLUMN` of the parent |
| Have the router read it as a `CHECK` | DDL that the router rewrites would store that check |

**Test.** The `NOT NULL` that a parent has too, in `TestHardCases`.
