# Unread code can raise its own error in place of a refusal

**Open. Who found it.** A review of the design of 0.4.0.

**How it shows.** Dynamic SQL queues a deferred trigger that looks for an account, and raises an error if there is none. The account is on another shard, so the commit fails with that error.
It should succeed, or get 0A000. A cursor's function and a check under `VALIDATE CONSTRAINT` can fail likewise. The failed statement stores nothing, but a handler around such DDL in a block takes the error for true.

**Cause.** The shard [compares its counters](../decisions/auditing-scans.md) once the code has run. A failed transaction can't be asked, and its sample was in a setting that the failure has undone.

**Not tried.** The node could keep the sample, and compare it after the rollback. PostgreSQL may flush the counters by then, and a client's savepoint must survive.

**Test.** `TestCodeThatNoRouterHasRead/code_that_fails` is expected to fail.
