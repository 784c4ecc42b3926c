# A replica's fast clock kept acknowledged writes out of a restore

**Found by** an independent tester of the promises, before any release had it.

**How it showed.** A zone is down, and a primary has restarted since. Its one replica's clock is 10 minutes ahead. A restore to a moment of that time had 9 of 123 acknowledged orders, and later moments were refused.

**Cause.** Of two clocks, the agreed time was the later, which is right for a date that must not be too early. [A later fix](restore-depends-on-clocks.md) also used it for a chunk's `After`, which must not be too late.

**Fix.** The agreed time has two bounds, which are equal once both peers have been heard. `After` takes the lower.

**Cost.** Until then, the dates of a primary whose clock is behind are not corrected, as in release 0.3.0.

**Test.** `TestTheFasterOfTwoClocksPostdatesNoCommit`.
