# `lock_timeout` struck late in a queue (partly open)

**Symptom.** Sixty clients with a limit of 1 s wanted a locked row. The last got its error after 5 s.

**Cause.** A node lets sixteen of a key's statements into PostgreSQL at a time, and the limit runs only there.

**Fix.** Once statements with a limit are stuck at a key, the rest of their kind go in too, up to the key's share of the backends. When one times out, those that have been queued for all of its wait get the same error.
So none waits more than twice its limit, as in PostgreSQL.

**Test.** `TestALockTimeoutCountsTheQueue` in `internal/node/serve/admission`.

**What stays open.** When a key has used its whole share, a statement of the same form can get 55P03 though it wanted another of that key's rows. Nothing is applied.
The queue can't tell which rows a statement wants. Failing only those with the very same values would bring the late timeouts back for buyers who each give their own name, so that was not tried.
`TestAStreamForAFreeRowGetsNoLockTimeout` is expected to fail.
