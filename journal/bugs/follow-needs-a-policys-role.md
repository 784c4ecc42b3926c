# `load --follow` won't begin if a policy names a role (open)

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** The manual has roles made after the copy, but the load stops at once for the missing role.

**Cause.** The whole schema is checked at the start, policies included.

**Left to try.** Make such roles with no login, or put the policies off until the cut-over.

**Test.** `TestAPolicysRoleMayComeAfterTheCopy` is expected to fail.
