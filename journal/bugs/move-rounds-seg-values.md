# A move rounds values of the type `seg` (open)

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** Bounds of seven digits arrive with six, and the move reports success.

**Cause.** Steps list the types whose text is inexact, and compare text with text.

**Left to try.** List the types that are exact, and check all others.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard/move-rounds-seg-values` is expected to fail.
