# A moved session couldn't be signaled by its first process ID

**Found by** an independent tester of the door, in release 0.3.0.

**How it showed.** After a move, `pg_terminate_backend` and `pg_cancel_backend` gave false for the ID that the driver got at its login.

**Cause.** An ID names its router, so each router gives a new one. Only the door remembered the first.

**Fix.** The door tells each new router the first ID. A statement that signals already lists every router's sessions, and now finds the present ID there.
Any client can be a door, so a first ID counts only if no other listed session has it, first or now. A false one therefore takes no such session's signal, though it can make that give false.

**Not taken.** A ticket could vouch for the ID. But a pool's sessions share one ticket, and a signature for each would be checked just when a zone is lost.

**What is unchanged.** The first router may give the ID to a new session, which then has it: the chance is one in 500,000 for each of its sessions.
A `CancelRequest` for a moved session works only through its own door, which is where drivers send it. Otherwise any stranger's packet would have to go to every router.

**Tests.** `the first process ID`, in `TestSessionsMove`, and `TestAFirstProcessIDTakesNoOtherSessionsSignals`.
