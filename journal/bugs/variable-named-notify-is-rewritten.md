# A variable named `notify` is taken for the statement (open)

**Found by** an independent tester of clients and notifications, in release 0.4.0.

**How it shows.** On several shards, a function of PL/pgSQL that declares such a variable, other than first, gets 42601. Under `check_function_bodies = off`, as in a dump, the damaged body is stored, and each call fails.

**Cause.** `callNotify` takes any `; notify WORD ;` for the statement, also between `DECLARE` and `BEGIN`.

**Not fixed.** A cure is to find the statements with the parser of PL/pgSQL. It must come before [that for one shard's definitions](definitions-take-three-paths.md), which would spread this bug.

**Test.** `TestOpenBugsOfPlainSQL`, in its part "a variable named notify", is expected to fail.
