# A loaded view compares `citext` as text

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** After a cut-over, a view that joins `USING` a `citext` column leaves out the rows that differ in case.

**Cause.** Definitions run under an empty `search_path`, where `USING`, `CASE` and `NULLIF` find only the built-in operator.

**Fix.** A statement with such a form runs with the schemas of extensions' `=` on its path: in a load, a check, a cut-over's triggers, and the script that `dump` writes. A user's own `=` doesn't count, since it could capture another role's comparisons.

An independent tester of the fix showed that overloads in those schemas then took the place of built-in functions and operators. So those get their schema in such a statement.

Before `--follow` changes anything, it tries the schema and compares the catalogs: which operators each object is bound to, how often a function's body means a parameter, and which domains have no default. It names what differs.

**What a dump can't tell.** A view that was defined while `citext` was not on the path compares as text, and has the same text. From a dump it now compares as `citext`. `--follow` names it.

**Test.** `TestDefinitionsKeepTheirMeaning`.
