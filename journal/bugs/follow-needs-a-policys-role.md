# `load --follow` won't begin if a policy names a role

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** The manual has roles made after the copy, but the load stops at once for the missing role.

**Cause.** The whole schema is checked at the start, policies included.

**Fix.** The move makes each such role that the cluster lacks, with no login, and says so. To put the policies off would let a role read past a restrictive one until the cut-over.

**Test.** `TestRowSecurityMoves`.
