# `AFTER` triggers fire before a later shard has locked its rows (open)

**Found by** a tester of the core. 0167ef1 has it too.

**Symptom.** As in [the other order](bug-resumed-statement-misses-commit.md), but the lock is on shard 1 and the limit on shard 0. It takes no fault.

**Cause.** PostgreSQL fires `AFTER` triggers once the statement has changed all its rows. Here each shard runs its share to the end before the next begins.

**Not yet tried.** A `WITH` query that writes, and that nothing reads, runs after the rest of a statement and before its triggers. A second pause there would let all shards change their rows first.

**Test.** `TestATriggerSeesTheCommitThatItsStatementWaitedFor/the_limit_is_on_an_earlier_shard` is expected to fail.
