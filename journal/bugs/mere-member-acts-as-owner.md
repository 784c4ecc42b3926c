# A member with no rights dropped a global index

**Found by** an independent tester of upgrades and access.

**How it showed.** A role had been granted a table's owner `WITH INHERIT false, SET false`. It could not read the table, but `drop_global_index` worked. Whoever creates a role is such a member of it.

**Cause.** Four functions asked `pg_has_role` for `MEMBER`, which holds of any membership.

**Fix.** They ask for `USAGE`, as PostgreSQL does of an owner. They also refuse a call from a user's function, which may be running as another role, and so does `begin_dump`.

**Test.** `TestTablesOfSeveralOwners`.
