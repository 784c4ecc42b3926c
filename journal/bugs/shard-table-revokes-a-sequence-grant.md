# `shard_table` took away the right to call `nextval`

**Found by** an independent tester of a user's move from PostgreSQL.

**How it showed.** A role had `SELECT, UPDATE` on a sequence. Once its table was sharded, each insert got 42501, and granting that again changed nothing.

**Cause.** An interleaved sequence loses all grants of `UPDATE`, since a `setval` in code would reach one shard. But `nextval` needs that or `USAGE`.

**Fix.** Each such grant becomes one of `USAGE`, with its grantor and its option. A dump has it so.

**What remains.** The catalogs show `USAGE`, and so it takes `REVOKE USAGE` or `REVOKE ALL` to take it back. A second list of what was granted would need `REVOKE`, `has_sequence_privilege` and `pg_dump` to read it.

**Test.** `TestTablesOfSeveralOwners`.
