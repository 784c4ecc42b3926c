# A primary that could start no session kept the lead

**Found by** an independent tester of storage.

**How it showed.** After one byte of `pg_filenode.map` was flipped, a role with no pooled backend got 40001 for good, while `status` called the shard whole.

**Cause.** Only errors in reading pages counted as damage, and the node's own checks used sessions that were already open.

**Fix.** A seat tries a login of its own now and then, and after any that fails. Three refusals in a row make it damaged, unless they are of a class that a sound PostgreSQL gives, such as too many connections. It then hands over, and takes a copy.

**Cost.** One login every 10 s on each seat, and fewer at rest.

**Test.** `TestAPostgreSQLThatStartsNoSessionIsDamaged`.
