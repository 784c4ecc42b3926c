# A batch can lock rows that PostgreSQL would leave free

**Open.** No result is wrong, but until the transaction ends others wait for those rows, or skip them.

**How it shows.**

- A joined batch with no lock of its own, whose `RETURNING` names the subquery's columns, locks all the rows that the subquery picks. The join may then drop some.
- A batch that must search again keeps its earlier locks, even on a row that new rows have pushed out of the first places.

**Cause.** The last step has a later snapshot than the search, so the router holds the picked rows still. PostgreSQL can't unlock one row.

**Attempts.** Most joined batches now [lock only the rows to change](bug-joined-backfill-refused.md). That looks values up by a row's version, which `RETURNING` no longer has.
Rolling back to a savepoint before each search would free the earlier locks, but it is those that let a batch of busy rows finish.

**Test.** `TestRewrittenStatements/batches'_spare_locks` shows the first, and is expected to fail.
