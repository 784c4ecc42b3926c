# A trigger's insert that leaves `now()` to a default was refused on a second shard

**Found by** an independent tester of the fixes of triggers. Release 0.3.0 has it too.

**How it showed.** A trigger stores a row in a log that has `at timestamptz DEFAULT now()`. An insert on two shards then got 0A000, and no retry helped.

**Cause.** The router writes the transaction's time into a client's statement and a trigger's text. A default that a trigger's own insert takes is in neither, so it counted as a reading of the shard's own clock.

**Fix.** Shards wrap `now()` and `transaction_timestamp()` to give the time that a router shares. A default that reads the time only through those now counts as such a call in code does. So does `SET at = DEFAULT`.

**Still open.** A keyword such as `CURRENT_TIMESTAMP` is no function, and can't be wrapped. As a default that code takes, it still needs the first shard, as the manual says. So does a `COPY` that fires such a trigger.

**Test.** `TestWhatShardsDecideAlone/a_trigger's_default_time`. Its cases `as a keyword` and `under a COPY` are expected to fail.
