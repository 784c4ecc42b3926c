# `load --follow` let everybody call every routine, as the cluster's owner

**Found by** an independent tester of a user's move from PostgreSQL, from reading the code.

**Cause.** A follow carries no owners or grants. That leaves tables closed, but a new routine is open to `PUBLIC`, and one with `SECURITY DEFINER` now belonged to the cluster's owner.

**Fix.** It revokes from `PUBLIC` each routine that the source had, and each definer whose owner lacked the rights of some table's owner. It names those as it goes. A change to that set during the move counts as DDL.

**What remains.** A dump made with `--no-privileges` doesn't say what was revoked, so `load` of one can't do this. The manual says what to check.

**Test.** `TestNoRoutineGainsCallersOrLendsThemMore`.
