# A statement that crashes PostgreSQL is sent to each new primary (open)

**Found by** an independent tester of the fixes of storage. Release 0.3.0 has it too.

**How it shows.** One `SELECT` that meets a bug of PostgreSQL 18.6 crashed a shard's three seats in turn, with 11 to 15 exits in their logs, and then got 40001. The shard serves again after that.

**Cause.** The router can't tell a statement that crashed its backend from one that was only running at a crash. It sends either again for 9 s, under rules 12 and 13.

**No fix was tried.** A limit of two losses would also fail bystanders that meet two failovers, which now succeed. The node could instead name the stream whose own backend died first, which takes a new field in its reply.

**Test.** `TestAStatementThatCrashesPostgreSQLIsNotSentAThirdTime` is expected to fail.
