# A cascade fires one shard's `AFTER` triggers before it has run on another (open)

**Found by** a tester of [the fix for a statement's own rows](bug-after-triggers-fire-shard-by-shard.md). Earlier releases have it too.

**Symptom.** One transaction locks a child row on shard 1, and lowers a limit on shard 0. A `DELETE` of the parents cascades, and waits for that row. By then the children's `AFTER` trigger on shard 0 has passed a row under the old limit.
PostgreSQL raises the trigger's error. `ON DELETE SET NULL` and `ON UPDATE CASCADE` behave alike. If the holder locks the parent instead, the trigger sees its commit.

**Cause.** Cascades are themselves `AFTER` triggers, so they take their locks after the pause, shard by shard. PostgreSQL queues the children's triggers behind all the cascades of their level.

**Tried, on one PostgreSQL alone.** An `AFTER` statement trigger on a table like `zoneproof.nowhere` fires after the cascades to the children, and before the children's `AFTER` triggers. So it could pause a third time.
But it also fires before the cascades to grandchildren, so each level needs a pause of its own, and a table that refers to itself has any number of levels. Nodes and routers know one pause before the triggers.
A pause that repeats until no shard has more to do was not built. It changes their protocol, and adds round trips to each such statement.

**Not taken.** A refusal would end every cascade across shards to a table with an audit trigger.

**Test.** `TestATriggerSeesTheCommitThatItsStatementWaitedFor/a_cascade_waits` is expected to fail.
