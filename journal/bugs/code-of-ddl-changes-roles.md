# The code of DDL changed roles on shard 0 alone

**Who found it.** An independent tester of roles and access.

**How it showed.** A block added a column whose default called a function with a `REVOKE`. The role was shut out of shard 0, and still read the others. `CREATE ROLE` and `REASSIGN OWNED` did the same.

**Cause.** A change of roles fires no event trigger, and is caught by the fingerprint. Inside a piece of DDL it came before `end_ddl`, which stored the new fingerprint as the right one.

**Fix.** The [audit of each command](../decisions/auditing-scans.md) refuses one during which the catalogs of roles or databases were written, in code or not. The judge of dynamic SQL refuses `REASSIGN OWNED`.
It costs two readings of four counters for each command.

**Test.** `TestCodeThatNoRouterHasRead/roles_in_DDL`.
