# After `setval`, the next value came less than one increment later

**Found by** an independent tester, in the build for release 0.3.1.

**How it showed.** A sequence with `INCREMENT 50` fed a sharded table. After `setval(s, 1234)` it gave 1251, where PostgreSQL gives 1284. A client that takes each value for the last of 50 then used 33 ids twice.

**Cause.** Each shard keeps to its own values, and went on with its first above 1234.

**Fix.** It goes on with its first that is a whole increment above. `last_value` may then show up to an increment more than was set.

**Test.** `TestDrawsOnSeveralBackends/a_setval_between_two_values`.
