# `load --check` committed, and could empty the live tables

**How it showed.** A tester of the operator's tools checked what `pg_restore --clean --single-transaction -f -` wrote. A table of 100 rows was left empty.

**Cause.** A check runs the script in one transaction and leaves out its rows. It ran the script's own `COMMIT` too, after `DROP TABLE` and `CREATE TABLE`.

**Fix.** No statement of a script that controls a transaction reaches the server, in a check or a load. A lone `BEGIN` or `COMMIT` is skipped, and any other is an error, also as one of
several on a line. Reading found one more lasting change: a check ran `setval` unless it was spelled as `pg_dump` spells it.

**Cost.** A load of such a script that an earlier release began can't be resumed by this one, since the steps have other numbers. It says so.

**Test.** `TestScriptsKeepTheData`, whose table was empty without the fix.

**Other ways to `setval`.** A tester of recent fixes showed that a `DO` block, a function or a quoted name still set a live sequence back, since the check looked for the bare word. In a cluster that has a sequence, a check now tries no
query, call or write but those of the shapes that dumps have, and lists what it left out. To skip every `DO` would have left out a dump's roles. `ALTER SEQUENCE ... RESTART` would let a rollback undo `setval`, but blocks the application's `nextval`.
Without the fix, each of the nine forms in `TestScriptsKeepTheData/code_in_a_check` moved the sequence.

**DDL.** An independent tester of the known list showed in release 0.3.0 that a new column's default still moved a live sequence. In a cluster that has a sequence, a check now leaves out DDL that may compute something for the rows of a table
that was there before it. So it does with a partition's computed bound and an added column's computed default, which need no row. It goes by OIDs, so a renamed table stays known. The same test has five such forms.
