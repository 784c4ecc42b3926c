# A join and `setval` asked for privileges that PostgreSQL doesn't, and a stranger's cast blocked a table

| Cause | Fix |
|---|---|
| A join gathered each column whose name was anywhere in the query | A name that another table qualifies doesn't count |
| `UPDATE` on an interleaved sequence is revoked, so a role that was granted it got 42501 | With `USAGE` it gets 0A000, and is told to use the owner |
| A cast's function counted as code of both its types | A cast needs both, so it is left out for a type whose owner has no part in it |

**What remains.** An unqualified name or a bare `*` elsewhere in a join still gathers columns that the query may not need.

**Test.** `TestWhatCodeMayDoAndSee/privileges`.
