# An insert read its key and its values at two moments

**Found by** an independent tester of SQL, in release 0.3.0. The form with functions was among that tester's leads.

**How it showed.** `INSERT ... VALUES ((SELECT event ...), (SELECT price ...))` stored one cart's event with another's price. `STABLE` functions did the same.

**Cause.** The router computes the keys in a query of their own, and the rest of the statement then takes a second snapshot.

**Fix.** If both may read a table, one query now computes all such cells, as for a write that reads from other shards. That plan also takes cells that call `STABLE` functions.

Our first fix refused what that plan can't take, such as a call of a volatile function beside those cells. An independent tester of the fix found four such forms that had worked. They run in two steps again, and so [the bug stays for them](key-and-default-at-two-moments.md).

**Test.** `TestAStatementOfSeveralStepsReadsAtOneMoment/beside_a_changing_price`.
