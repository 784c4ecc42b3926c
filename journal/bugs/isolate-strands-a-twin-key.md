# `isolate` strands a key that has the same hash (open)

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** Two keys share all 64 bits of their hash, which takes a search of some minutes. Once one is isolated, reads miss the other's rows, and its primary key can be taken again.

**Cause.** The step selects rows by the key, but gives the whole hash away.

**Left to try.** Select by the hash. That needs the index which other moves build first.

**Test.** `TestAStepHidesNoRows/whose_key_has_the_same_hash` is expected to fail.
