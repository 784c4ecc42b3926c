# `load --follow` let everybody call every routine, as the cluster's owner

**Found by** an independent tester of a user's move from PostgreSQL, from reading the code.

**Cause.** A follow carries no owners or grants. That leaves tables closed, but a new routine is open to `PUBLIC`, and one with `SECURITY DEFINER` now belonged to the cluster's owner.

**Fix.** It revokes from `PUBLIC` each routine that the source had, and each definer whose owner lacked the rights of some table's owner. It names those as it goes. A change to that set during the move counts as DDL.

**What remains.** A dump made with `--no-privileges` doesn't say what was revoked, so `load` of one can't do this. The manual says what to check.

**Test.** `TestNoRoutineGainsCallersOrLendsThemMore`.

## Aggregates, in 0.4.0

**Found by** an independent tester of the operator's tools. A withheld aggregate was open to everybody after a move, and through its `SECURITY DEFINER` step a role with no grants read a salary.
PostgreSQL checks a step against the aggregate's owner, so the aggregate's own privilege is the only guard. The list of guarded routines had left aggregates out. It now has them, and so has the same test.
