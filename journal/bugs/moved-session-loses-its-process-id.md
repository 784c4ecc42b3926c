# A moved session can't be signaled by its first process ID (open)

**Found by** an independent tester of the door, in release 0.3.0.

**How it showed.** After a move, `pg_terminate_backend` and `pg_cancel_backend` give false for the ID that the driver got at its login. From reading, a `CancelRequest` then works only through the session's own door.

**Cause.** An ID names its router, so each router gives a new one. Only the door remembers the first.

**Not fixed.** No fix was tried. A router can't take a door's word for an ID, or one client could catch another's signals. The ticket would have to vouch for it, and a signal would have to go to every router.

**Test.** `the first process ID`, in `TestSessionsMove`, which is expected to fail.
