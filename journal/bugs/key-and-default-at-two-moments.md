# An insert reads its key and a default at two moments (open)

**Found by** an independent tester of [the fix of its other forms](key-and-values-at-two-moments.md). Release 0.3.0 has it too.

**How it shows.** An insert looks its key up in a table, and a column's default calls a `STABLE` function of that table. Beside updates, 25 of 200 orders had another event's price.
A policy, `RETURNING` or `ON CONFLICT` reads that late too. So do the list's other values, beside one of those or a user's volatile function.

**Cause.** The key's query and the rest of the statement each take a snapshot, and one query can't yet compute all of these.

**Left to try.** Write such defaults into the list, and let volatile cells stay in the write.

**Test.** `TestAStatementOfSeveralStepsReadsAtOneMoment/a_key_and_a_default` is expected to fail.
