# A late action missed a trigger's setting, and left an orphan

**Found by** an independent tester of clients, in release 0.3.0.

**How it showed.** A parent's `BEFORE DELETE` trigger set a flag, and its `AFTER` trigger cleared it. The child's trigger skipped deletes without the flag. A cascade that spans shards ran after both, so the child stayed.

**Cause.** The router refused a late action only beside code that uses tables. Triggers can also talk through settings.

**Fix.** An action gets 0A000 if its tables have code, and the statement or an earlier action has both changed a setting and fired an `AFTER` trigger. So does one that changes a setting after such a trigger.

**Second fix.** An independent tester of the first found that a child's `CHECK` which calls `current_setting` still gave a false 23514: the catalog lists only checks that run users' code.
In that same case the router now asks a shard whether a table that the actions may update, or a domain of its columns, has a check that isn't immutable. If so, it refuses.

**Cost.** The refusal doesn't ask whether the two name the same setting. An action on tables with no code and no such check still works. Until the shards are upgraded, such a check is missed.

**Test.** `TestSpanningConstraints/settings_and_actions`.
