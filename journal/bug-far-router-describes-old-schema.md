# A far router can describe or refuse by the old schema just after DDL

**Open.** A tester of the core slowed one router's links by 100 ms, and used it as soon as another had acknowledged DDL. A new `Parse` of `SELECT *` got the old columns, and an `UPDATE` that used a new view got 0A000.
It showed in 10 of 10 tries, in 8 at 50 ms, and in none at 20 ms. No row was wrong.

**Cause.** Shards check the catalog's version of each request. A cached description and the planner's refusal reach no shard, so they are as old as the last announcement that has arrived.

**Why it stays.** No fix was tried. Asking a shard before each cached description would add a round trip to ordinary statements. A refusal could afford one, but the only call that asks for the version
fetches the whole catalog, so a client that is often refused would load shard 0, and wait for it in a failover. Having DDL wait for every router would let one lost router stall it.

**Test.** `TestAFarRouterKnowsOfAcknowledgedDDL` is expected to fail. It shows the description.
