# `load --follow` stops at forced row security beside a foreign key (open)

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** The load's own `VALIDATE CONSTRAINT` gets 42501.

**Cause.** It forces row security first, and then validates under `row_security = off`.

**Left to try.** Lift `FORCE` for the validation, as a dump does.

**Test.** `TestForcedRowSecurityMovesBesideAForeignKey` is expected to fail.
