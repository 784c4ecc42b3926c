# A trigger's insert that leaves `now()` to a default is refused on a second shard (open)

**Found by** an independent tester of the fixes of triggers. Release 0.3.0 has it too.

**How it shows.** A trigger stores a row in a log that has `at timestamptz DEFAULT now()`. An insert on two shards then gets 0A000, and nothing is applied. The manual says that new rows' defaults work on any shard.

**Likely cause.** The router writes the transaction's time into a client's statement and a trigger's text. A default that a trigger's own insert takes is in neither, and would read its shard's clock.

**No fix was tried,** for want of time. Name the column in the trigger, and give it `now()` there.

**Test.** `TestWhatShardsDecideAlone/a_trigger's_default_time` is expected to fail.
