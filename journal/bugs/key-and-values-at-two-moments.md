# An insert read its key and its values at two moments

**Found by** an independent tester of SQL, in release 0.3.0. The form with functions was among that tester's leads.

**How it showed.** `INSERT ... VALUES ((SELECT event ...), (SELECT price ...))` stored one cart's event with another's price. `STABLE` functions did the same.

**Cause.** The router computes the keys in a query of their own, and the rest of the statement then takes a second snapshot.

**Fix.** If both may read a table, one query now computes all such cells, as for a write that reads from other shards. That plan also takes cells that call `STABLE` functions.

**What stays.** A policy, `RETURNING` or `ON CONFLICT` that reads a table still does so with the later snapshot. No stored value of the list comes from that.

**Test.** `TestAStatementOfSeveralStepsReadsAtOneMoment/beside_a_changing_price`.
