# Two options of pg-boss don't work (open)

**Found by** an independent tester who followed the manual, with pg-boss 12.45, in release 0.4.0.

**How it shows.** With `transactional`, each job fails before its handler runs. With `useListenNotify`, each heartbeat raises an error and drops the listener's connection.

**Cause.** The first begins with a `set_config` whose name is a parameter and whose value is a subquery. The second calls `pg_listening_channels()`. A router refuses both with 0A000, even on one shard.

**Not fixed.** A router has the parameter at its Bind, and the session's channels, so it could answer both.

**Test.** `TestOpenBugsOfPlainSQL`, in its part "pg-boss's options", is expected to fail. It sends statements of those forms, and does not run pg-boss.
