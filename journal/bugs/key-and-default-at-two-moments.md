# An insert read its key and a default at two moments

**Found by** an independent tester of [the fix of its other forms](key-and-values-at-two-moments.md). Release 0.3.0 has it too.

**How it shows.** An insert looks its key up in a table, and a column's default calls a `STABLE` function of that table. Beside updates, 25 of 200 orders had another event's price.
A policy, `RETURNING` or `ON CONFLICT` reads that late too. So do the list's other values, beside one of those or a user's volatile function.

**Cause.** The key's query and the rest of the statement each take a snapshot, and one query can't yet compute all of these.

**Fix.** If the write may read a table too, it computes its keys again under its own snapshot, and fails with 40001 unless they are the same. All that it stores then comes from one snapshot.
To write defaults into the list would have needed no retry, but covers no policy, `RETURNING` or `ON CONFLICT`.

**Cost.** Such a key is computed twice, and the insert gets 40001 if the key changes in between.

**Second fix.** An independent tester of the fix got 40001 each time from a view with `random()`. So it needs a key that is not volatile, and uses no view, policy, sample or time word. It also needs a shard that has all which the key reads.
Otherwise the defaults that call users' functions are written into the list after all, and one query computes them with the keys. That costs a second reading of the key, and a few round trips.
An independent tester showed that this parted the default from a policy or `RETURNING`, so that 9 of 100 sound inserts failed. It is now left out beside any of those that may read.

**Third fix.** Where the key could not be checked, a policy, `RETURNING` or `ON CONFLICT` still read late. Every such insert is now refused with 0A000, and the second fix's rewriting of defaults is deleted.
To ask for the key again after the write is no cure: that sees the write's own rows, and misses a key that changed and changed back. A volatile key can't be checked at all.

**Cost of that.** Some inserts that the second fix got right are refused too. One whose table reads nothing still runs.

**Test.** `TestAStatementOfSeveralStepsReadsAtOneMoment/a_key_and_a_default`.
