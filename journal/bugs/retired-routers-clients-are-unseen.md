# Nobody can see or end a retired router's sessions (open)

**Found by** an independent tester of the operator's tools, in release 0.4.0.

**How it shows.** A retired router may serve its clients for 75 minutes. Other routers leave those out of `pg_stat_activity` and of `CONNECTION LIMIT`, and `pg_terminate_backend` doesn't find them, though they hold locks.

**Cause.** `dropRouter` closes its port, as for a router that has a successor on the same machine. Other routers take the refused connection for a router with no sessions.

**Not fixed.** A cure is to have it keep its port, and refuse only new clients.

**Test.** `TestRoutersAreReplaced`, in its part "a retired router's client", is expected to fail. It tries only the listing.
