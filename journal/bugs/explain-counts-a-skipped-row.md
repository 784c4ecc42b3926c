# `EXPLAIN ANALYZE` counted a skipped row as inserted

**Found by** an independent tester of SQL.

**How it showed.** `ON CONFLICT DO NOTHING` skipped a row whose key another shard had. The plan had it under `Tuples Inserted`, and not under `Conflicting Tuples`. The stored rows were right.

**Cause.** A trigger skips such a row, and PostgreSQL counts as inserted all that met no conflict of its own.

**Fix.** The router knows which rows it had skipped, and moves them from one count to the other, in each of the four formats.

**Test.** `TestSpanningConstraints/explained_conflicts`.
