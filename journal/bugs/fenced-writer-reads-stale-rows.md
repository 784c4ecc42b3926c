# A transaction that has written can read stale rows on a fenced primary

**Open.**

**Found by** a review of release 0.3.0's documented limits.

**How it shows.** A primary is cut off with its zone's router, and is replaced. A transaction that had written there goes on reading rows that the new primary has changed. Its `COMMIT` or `ROLLBACK` fails, and nothing of it is applied.

**Cause.** Such results are provisional, and don't wait at the gate (rule 1).

**Why it stays.** Until it hears from another zone, a fenced primary can't tell itself from a sound one. So a cure must either trust a lease, and so clocks, or have each result wait for another zone.
The second is possible, and was not built. Every statement would then keep its rows locked for a further round trip between zones, which limits a hot row to one sale in that time. Rule 1 exists to avoid that, and clients are told to discard results after 40001.

**Test.** `TestAFencedPrimaryGivesAWriterNoRows` is expected to fail.
