# `load --check` passes a schema that can't be cut over (open)

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** An unsharded table refers to a sharded one's key. All is copied, and only the cut-over gets 0A000.

**Cause.** The check tries the schema on empty tables, which such a foreign key allows.

**Left to try.** Have the check name each table that would have to stay empty.

**Test.** `TestWhatPassesItsCheckCutsOver` is expected to fail.
