# DDL just after a repeated join stopped the shard

**Found by** an independent reviewer of changed tests, in one of four runs of `TestAnAddedShardRepeatsAJoinThatItHasLost`, before any release had it.

**How it showed.** After a vouch and a repeated join, the added shard was whole, but had not got its moved row back a minute later.

**Cause,** from reading. A shard repeats a lost step only if no later DDL may have changed its table. A repeated join makes every table anew, so then any DDL counts. Routers try about every 2 s, and `join` returned before their next try.

**Fix.** `join` makes that try before it returns. Another client's DDL can still come first. The shard then waits, and `status` gives the statement that takes the rows.

**Test.** That one, which showed it only by chance.
