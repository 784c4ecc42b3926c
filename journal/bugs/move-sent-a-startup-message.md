# A move sent a message of the login

**Found by** an independent tester of the door, in release 0.3.0.

**How it showed.** asyncpg logged in with an unknown `_pq_.` option. After a move, its idle connection failed every statement.

**Cause.** The next router reads the startup packet again, and answered it with `NegotiateProtocolVersion` again.

**Fix.** It sends that only to a client that is logging in.

**Test.** `a newer protocol`, in `TestSessionsMove`.
