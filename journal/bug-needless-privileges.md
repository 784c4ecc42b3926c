# A join and `setval` asked for privileges that PostgreSQL doesn't, and a stranger's cast blocked a table (partly open)

| Cause | Fix |
|---|---|
| A join gathered each column whose name was anywhere in the query | A name that another table qualifies doesn't count, nor does a `*` over other tables |
| `UPDATE` on an interleaved sequence is revoked, so a role that was granted it got 42501 | With `USAGE` it gets 0A000, and is told to use the owner |
| A cast's function counted as code of both its types | A cast needs both, so it is left out for a type whose owner has no part in it |

**Open.** A name with no table counts for every table that has such a column, even where a subquery's own table takes it. That gives a false 42501, which writing the table's name avoids.
The router doesn't resolve names as PostgreSQL does, and leaving out a column by mistake could let an outer one stand in for it, with a wrong answer.

**Tests.** `TestWhatCodeMayDoAndSee/privileges`, and `/a_subquery's_name`, which is expected to fail.
