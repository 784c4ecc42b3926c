# A loaded view compares `citext` as text (open)

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** After a cut-over, a view that joins `USING` a `citext` column leaves out the rows that differ in case.

**Cause.** Definitions run under an empty `search_path`, where `USING`, `CASE` and `NULLIF` find only the built-in operator.

**Left to try.** Put such operators' schemas on the path, as a shard's join does, and compare what each object depends on.

**Test.** `TestBothSidesAnswerAlikeAfterACutOver/loaded-citext-view-heeds-case` is expected to fail.
