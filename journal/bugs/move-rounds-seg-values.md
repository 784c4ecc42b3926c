# A move rounds values of the type `seg`

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** Bounds of seven digits arrive with six, and the move reports success.

**Cause.** Steps list the types whose text is inexact, and compare text with text.

**Fix.** The list now has the types that are exact. Every value of any other is read back on the source, and compared byte for byte. A move names one that differs, and stops.

That comparison had a false alarm, which would have spread to `shard_table`: `plainto_tsquery` stores its words in another order than its text does. A `tsquery` is now compared by its own `=`.

The first version stopped there. A tester found that this refused half of the values like `1.2(+-)0.1`. So a `seg` is now sent as whichever of a few spellings reads back exactly.

**Limit.** One inside an array or a composite type is only checked, and so are a few with a tolerance, such as `80000(+-)0.96`: no spelling that is tried gives them.
Of 7,500 random ones with a tolerance, 61 were such.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`. `TestRowsThatAMoveChangesOrStopsAt` shows the limit, as expected failures.
