# `LISTEN` ignores `statement_timeout` (open)

**Found by** an independent tester who followed the manual, in release 0.4.0.

**How it shows.** While a shard has no primary, `LISTEN` waits for 5 s and gets 40001, whatever the timeout. A cancel does end it.

**Cause.** It asks every primary for its position just before the commit, in `findPresent`, and the timeout doesn't end that wait.

**Not fixed.** A cure is to let it, since nothing is committed yet.

**Test.** `TestOpenBugsOfListenersAndConsumers`, in its part "a timeout", is expected to fail.
