# New connections ran plans from before a migration

**Found by** an independent tester of short cuts and pooling, in release 0.3.0, in two forms.

**How it showed.** After `ALTER COLUMN TYPE`, a trigger went on storing 12.00 for 11.90. After an enum's label was renamed and its name reused, a function stored the old label. Reconnecting cures both on one PostgreSQL, and did not here.

**Cause.** After DDL on tables or labels a backend was kept, and forgot only its prepared statements. PostgreSQL records no dependency of those plans on a column or a label. We had listed what is unsafe to keep, which was `%TYPE`.

**Fix.** A backend outlives DDL only if users have no function outside C. A transaction also drops its plans when it meets a newer catalog, and before its own DDL, since a migration often fires the trigger itself. We found that third form while writing the test.
A transaction that begins with DDL takes a backend on which no code has run.

`DISCARD PLANS` on each kept backend would have been cheaper, but leaves what PL/pgSQL has compiled.

**Cost.** With any such function, each DDL replaces all backends, as DDL on functions always did.

[One form with `%TYPE`](column-type-kept-within-a-block.md) has its own fix.

**Test.** `TestWhatOneClientLeavesToTheNext/plans_from_before_DDL`.
