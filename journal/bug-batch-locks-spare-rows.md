# A batch can lock rows that PostgreSQL would leave free (partly open)

No result is wrong, but until the transaction ends others wait for those rows, or skip them.

**How it showed.** `DELETE FROM t USING (SELECT ... LIMIT 2) s WHERE ... RETURNING s.k` locked all the rows that the subquery picked, though the join then dropped some.

**Cause.** Joined batches [lock only the rows to change](bug-joined-backfill-refused.md), and look other tables' values up by a row's version. `RETURNING` sees a new version, so such a statement took the way that locks all that is picked.

**Fix.** PostgreSQL 18's `old.ctid` gives `RETURNING` the row's former address, which is its own for as long as it is locked. An output of the form `s.column` is looked up by that.

**Open.**

- Any other use of the subquery's columns in `RETURNING`, such as `*`, a bare name or an expression, still locks all the picked rows. The router can't tell which parts of it mean the changed row.
- A batch that must search again keeps its earlier locks, even on a row that new rows have pushed out of the first places. PostgreSQL can't unlock one row.
  Rolling back to a savepoint before each search would free the earlier locks, but it is those that let a batch of busy rows finish.

**Tests.** `TestRewrittenStatements/batches'_spare_locks` and `/joined_batches`. `/an_earlier_search` shows the second open case, and is expected to fail.

**Regressions.** A tester of the fixes found that a subquery's `regclass` column was refused. It travels by name, so it is allowed again, and `/joined_batches` has it.
Under `array_nulls = off` a batch that carries its subquery's values stays refused, since a null among them would arrive as text.
