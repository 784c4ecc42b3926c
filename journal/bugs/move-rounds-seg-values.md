# A move rounds values of the type `seg`

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** Bounds of seven digits arrive with six, and the move reports success.

**Cause.** Steps list the types whose text is inexact, and compare text with text.

**Fix.** The list now has the types that are exact. Every value of any other is read back on the source, and compared byte for byte. A move names one that differs, and stops.

That comparison had a false alarm, which would have spread to `shard_table`: `plainto_tsquery` stores its words in another order than its text does. A `tsquery` is now compared by its own `=`.

**Not built.** Printing a `seg` with all its digits. No pair of printed bounds has both the value and the precision of `0.3(+-)0.1`, so the check is needed anyway.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`.
