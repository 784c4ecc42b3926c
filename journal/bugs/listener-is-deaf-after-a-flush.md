# A listener hears nothing after a Flush

**Found by** an independent tester of clients and notifications, in release 0.4.0.

**How it showed.** An idle listener sends Flush with no Sync, as some drivers do to close a statement. It gets no notification until its next query, so one that only waits never does.

**Cause.** `mayNotify` needed `timeouts.ready`, which every command clears, and only a ReadyForQuery sets.

**Fix.** It asks whether a command has opened a transaction, as any does but Close, Flush and a stray part of a `COPY`. Those no longer start the clock of `transaction_timeout` either.
A Close with nothing after it had the same effect, since its round waited for an end. A listener's is now answered at once.

**Test.** `TestNotifications`, in `testIdleListeners`, which stock PostgreSQL passes too.
