# `isolate` strands a key that has the same hash

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** Two keys share all 64 bits of their hash, which takes a search of some minutes. Once one is isolated, reads miss the other's rows, and its primary key can be taken again.

**Cause.** The step selects rows by the key, but gives the whole hash away.

**Fix.** Every step selects by the hash. Where an index sorts a table by its key, a step of one hash goes through the distinct keys, and hashes each.

**Cost.** With over 25 keys for each millisecond of `--max-hold`, `isolate` now builds the index that other moves build, and so waits for long transactions. To build it always was simpler, but would have made every `isolate` wait for those.

**Test.** `TestAStepHidesNoRows/whose_key_has_the_same_hash`.
