# A listener hears nothing after a Flush (open)

**Found by** an independent tester of clients and notifications, in release 0.4.0.

**How it shows.** An idle listener sends Flush with no Sync, as some drivers do to close a statement. It gets no notification until its next query, so one that only waits never does.

**Cause.** `mayNotify` needs `timeouts.ready`, which every command clears, and only a ReadyForQuery sets.

**Not fixed.** A cure is to ask whether a transaction is open.

**Test.** `TestOpenBugsOfPlainSQL`, in its part "a listener that flushes", is expected to fail.
