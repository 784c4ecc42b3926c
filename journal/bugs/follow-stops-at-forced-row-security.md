# `load --follow` stops at forced row security beside a foreign key

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** The load's own `VALIDATE CONSTRAINT` gets 42501.

**Cause.** It forces row security first, and then validates under `row_security = off`.

**Fix.** Each validation lifts `FORCE` from both its tables, and restores it in the same transaction. To force it only afterwards would show the owner every row meanwhile.

**Cost.** Those tables are locked while their key is validated, just after the cut-over.

**Test.** `TestRowSecurityMoves`.
