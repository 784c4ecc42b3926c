# A deferred check barred DDL in another schema, and none in a block

**Found by** an independent tester of clients, in release 0.3.0.

**How it showed.** A foreign key that spans shards had a deferred check on `ta.orders`. `ALTER TABLE orders` got 55006, though the path led to `tb.orders`. In a `DO` block, the same DDL passed even on `ta.orders`, which PostgreSQL refuses.

**Cause.** A bare name matched any schema's table, and a block's plan listed no tables.

**Fix.** The router asks a shard what such a name means. A block with DDL on any table whose constraints span shards gets 0A000 while a check is deferred, since the router can't tell which branches it takes.

**Cost.** Such a block needs `SET CONSTRAINTS ALL IMMEDIATE` first, even for another table. So does one that drops any table, as that statement does alone.

**Test.** `TestSpanningConstraints/pending_checks`.
