# A global index made deferred checks immediate inside deferred triggers

**Symptom.** Once any table had a global index, a deferred trigger that inserted a child and then its parent got 23503, though that foreign key was deferred too.

**Cause.** A node must know all of a transaction's entries before it commits, so it runs deferred triggers first. It did that with `SET CONSTRAINTS ALL IMMEDIATE`, which also holds for the statements that those triggers run.

**Fix.** It first makes only the users' triggers immediate, by name. Foreign keys and unique constraints are checked after them.

**Test.** `TestPartsOfTheWhole/deferred_triggers` in `internal/router/differential`.

**Still open.** A deferred trigger that another one sets off runs at the end of that one's statement, and not after it has returned. The subtest `a trigger that one fires` shows it, and is expected to fail.
And a foreign key that was violated before a deferred trigger mended it now passes, where PostgreSQL checks it first. What commits is then still valid. The subtest `a foreign key that one mends` shows that.

PostgreSQL has no way to run the queued triggers but leave their mode alone. Running one name at a time would change their order, and so break other valid writes. A trigger of ours could defer them all again, but only if it were first in the queue, and it couldn't restore the modes that the client had set. The real cure is to get entries during the commit itself.
