# A serial that dynamic SQL draws can fall (open)

**Found by** the developers, who took it for a limit. An independent tester of the known list then showed it in release 0.3.0.

**How it shows.** One session inserts rows on one shard, and then one on another through a function with dynamic SQL. That row gets a lower serial.

**Cause.** A router brings a shard level only for the sequences that the plan names, and dynamic SQL names none.

**Left to try.** Send every owed level with such a statement, and have the node report all that it drew from.

**Test.** `TestWhatShardsDecideAlone/a_draw_in_dynamic_SQL` is expected to fail.
