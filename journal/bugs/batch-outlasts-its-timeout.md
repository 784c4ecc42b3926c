# A batch's statement gets its timeout twice (open)

**Found by** an independent tester of SQL across shards, in release 0.4.0.

**How it shows.** In a driver's batch that goes to several shards at once, a slow statement runs for `statement_timeout`, is undone, and runs for as long again. The client gets 57014 after twice the limit.

**Cause.** `overlap.Writes` takes a shard's timeout for any other failure of its try. `session.runOverlapped` then runs the statements one by one, each with a new allowance.

**Not fixed.** A cure is to remember which statement timed out, and to fail it at once when the series reaches it.

**Test.** `TestOpenBugsOfPlainSQL`, in its part "a batch's timeout", is expected to fail.
