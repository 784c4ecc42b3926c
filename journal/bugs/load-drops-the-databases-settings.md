# A load drops the database's settings without a word (open)

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** The source has `ALTER DATABASE ... SET TimeZone`. After the cut-over the same client stores and reads times hours off.

**Cause.** A load skips every `ALTER DATABASE`.

**Left to try.** Stop and name each setting that would differ, as for the collation.

**Test.** `TestBothSidesAnswerAlikeAfterACutOver/load-drops-the-databases-settings` is expected to fail.
