# A setval ran twice

**Found by** an independent tester of statements that are sent again.

**How it showed.** A block called `setval` and went on working. Another client drew 1001 and 1002. After an unrelated `CREATE TABLE`, a failover or
a door's move, the block ran again in silence, and the sequence gave those values again.

**Cause.** "Not committed" was taken for "no effect". No rollback undoes a `setval`.

**Fix.** The planner marks a statement that may reach `setval`. Dynamic SQL counts too.

| Who ran it again | Now |
|---|---|
| A router, after a lost request | Only if the shard has said that nothing ran |
| A router, for a stale catalog or map, a lost part of lone DDL, or a lost snapshot | Each asks `MayRunAgain`. So a `setval` of an interleaved sequence no longer starts over halfway through its shards |
| A node, on another backend, or by saying `WrongCatalog` once the statement had run | It says `Aborted`. For dynamic SQL, it does so only if it has seen a `setval` |
| Another router, after a door's move | The first router leaves a bookmark with the flag `Lasting` before it sends |

The client gets 40001, and so knows of the second try. A node reads its catalog's version just before such a statement, so one whose
router is merely behind still starts over unseen. To refuse every `WrongCatalog` would have failed a `setval` that follows DDL through another router.

**Cost.** A statement with `setval` or dynamic SQL that is running in a failover or a door's move gets 40001, where it used to run again. Behind a
door it waits for one more round trip to that. A step has a new flag, and a bookmark has one. Release 0.4.0 ignores both, so the fix holds once the upgrade is done.

**Limits.** Compiled code that sets a sequence is not seen, nor is a `setval` in an expression that DDL evaluates, such as a new column's default.

**Test.** `TestASetvalRunsOnlyOnce`.
