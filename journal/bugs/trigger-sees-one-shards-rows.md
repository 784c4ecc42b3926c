# A trigger saw only one shard's part of a statement

**Found by** an independent tester of clients. Release 0.3.0 has it.

**How it showed.** In a write to several shards, a row-level trigger's transition table had only its own shard's rows. It stored sums of 10 and -10 for 0, and passed rows that it should have refused.
So did a statement-level trigger that an upsert reached by `ON UPDATE CASCADE`.

**Cause.** The planner kept only statement-level triggers to one shard, and for an `INSERT` only those of the table itself.

**Fix.** Both get 0A000 on several shards, as any statement-level trigger does. No shard can be given another's transition table.

**Cost.** Such a write must be sent for one key at a time. An update or upsert is spared if it sets no column that cascades, and no trigger could. An independent tester showed that the first fix refused some of those.
A `tsvector` that cascades always counts as set, since no hook shows `tsvector_update_trigger`.

**Test.** `TestPartsOfTheWhole/whole_triggers`.
