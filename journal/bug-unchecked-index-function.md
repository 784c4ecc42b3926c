# Open: an index's function can change one shard alone, under autovacuum or a concurrent build

**How it shows.** A function that is falsely marked `IMMUTABLE`, in an index or in extended statistics, runs a statement that no event trigger sees. Under an automatic analyze or `CREATE INDEX CONCURRENTLY`, that commits on one shard.
It has only the rights of the table's owner. So it can change that role's password, grant a role that it administers, or truncate a table that an earlier release made and that no DDL has changed since.

**Cause.** PostgreSQL commits these transactions by itself, so no seal runs, and it has no hook for such statements.

**What is done.** [Other maintenance runs read-only](bug-code-after-the-last-check.md), and nothing that such a function does blocks DDL any more.

**What was considered.** A concurrent build can't begin in a read-only transaction. An event trigger could make the rest of it read-only, but its last transaction must write to mark the index as unfinished.
Autovacuum could be read-only, but its workers take their settings from the server and the superuser's role. A read-only default on the server would bind each session that an operator
opens on PostgreSQL itself. One on the role would stop an earlier release's node after a rollback.

**Test.** `TestAnIndexsFunctionChangesNothingUnderAConcurrentBuild`, in `node/serve`, is expected to fail.
