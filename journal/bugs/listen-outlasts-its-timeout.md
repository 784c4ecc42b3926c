# `LISTEN` ignores `statement_timeout`

**Found by** an independent tester who followed the manual, in release 0.4.0.

**How it showed.** While a shard has no primary, `LISTEN` waits for 5 s and gets 40001, whatever the timeout. A cancel does end it.

**Cause.** It asks every primary for its position just before the commit, in `findPresent`, and the timeout didn't end that wait.

**Fix.** That wait has the time of one statement, since nothing is committed yet. In a block it comes at the `COMMIT`, which then gets 57014 and rolls back.

**Test.** `TestMovedListenersAndConsumers`, in `testListenKeepsItsTimeout`.
