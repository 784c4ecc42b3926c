# `SET CONSTRAINTS` reached other foreign keys of its name

**Who found it.** An independent tester of clients and connectors.

**How it showed.** A bare name deferred a foreign key in a schema outside the path, so a transaction that PostgreSQL rejects committed. A renamed key lost its mode, and one that was made again inherited it.

**Cause.** The router compared names at each check. PostgreSQL looks them up once.

**Fix.** The router keeps each such statement with its `search_path`, and has a shard turn the names into ids at the first check, or before any DDL. Asking at once would have fixed the snapshot of `REPEATABLE READ` too early.

**Cost.** Two queries for each name, which are cached. At first that [failed during an upgrade](set-constraints-during-an-upgrade.md).

**Test.** `names of constraints`, in `TestSpanningConstraints`.
