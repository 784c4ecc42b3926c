# `isolate` strands a key that has the same hash

**Found by** an independent tester of moves, in release 0.3.0.

**How it shows.** Two keys share all 64 bits of their hash, which takes a search of some minutes. Once one is isolated, reads miss the other's rows, and its primary key can be taken again.

**Cause.** The step selects rows by the key, but gives the whole hash away.

**Fix.** Every step selects by the hash. Where an index sorts a table by its key, a step of one hash goes through the distinct keys, and hashes each.

**Cost.** Nothing but a look at every key can show that a hash has no other. With over 25 keys for each millisecond of `--max-hold`, that takes too long under the hold, so `isolate` now builds the index that other moves build.

A tester showed that this made it wait for any old snapshot. Builds now skip that wait. They first set `indcheckxmin`, but that hid the index from steps too, until every table's open writers had ended.
The index now has a condition that only steps state. Release 0.3.0's don't, so a move that is under way at a rollback reads its tables whole: cancel it and begin again.
A first condition, that the hash is not null, followed from any search by hash. A tester of that fix had an old snapshot miss rows.

**Still open.** The build waits for its own table's open writers. The command returns only once the index is dropped, which waits for the table's readers.

**Not built.** Reading the keys before the hold, while the guard refuses any other key of that hash. An open transaction may keep the old guard, and a failover would leave the new one standing.

**Test.** `TestAStepHidesNoRows/whose_key_has_the_same_hash`, and the cases after it, of which `beside_another_key's_writer` is expected to fail.
