# A listener's position is guessed (open)

**Found by** an independent tester of clients and notifications, and one of storage, in release 0.4.0.

**How it shows.** In four ways:

1. A client runs `LISTEN` and then reads. It neither sees a transaction that was committing meanwhile, nor gets its notification.
2. A listener behind a door is in a block while a shard joins and notifies. A seat of that shard restarts, and the session moves. It never gets that notification, and stays open.
3. A listener behind a door adds a channel under `COMMIT AND CHAIN`, and then moves. It gets that channel's notifications from before its `LISTEN`.
4. One seat is cut off while the other two restart. Every listener is closed with 72000, though the notifications are on disk.

**Cause.** In the same order:

1. `sendPresent` answers with the primary's durable position. PostgreSQL shows a commit to queries only after its record is there.
2. A door has no position for the new shard, so the next router asks for `SinceFounding`. `ServeListener` takes that for `NotifiedAfter`, which the restart has raised to the log's tip.
3. A bookmark has the channels' names, but not where each began.
4. A log that opens forgets its notifications, in case release 0.3.1 wrote it. The seat that kept running catches up from such a log, and forgets them too.

**Not fixed.** The cure gives every channel a real position on every shard, and every seat a durable floor. A new position must precede any commit that queries can't see yet. Bookmarks would grow.

**Test.** `TestOpenBugsOfACommitThatQueriesCannotSeeYet` has the first, `TestOpenBugsOfListenersAndConsumers` the next two, and `TestAListenerOutlastsTwoRestartsBesideACutOffSeat` the last. All are expected to fail.
