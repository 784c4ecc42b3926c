# A door's balancing breaks a consumer's snapshot (open)

**Found by** an independent tester of the change stream.

**How it shows.** A door moves sessions off routers that are well, to give a restarted or less busy one its share. A consumer inside a snapshot then gets 55000 and must begin again, so a long snapshot may never end. One that connects to routers is spared.

**Cause.** A snapshot lives in its router between the consumer's calls. A bookmark's cost knows only held cursors and locks, so the door takes that session for free.

**Not fixed.** A cure is to give the bookmark a cost while the session's feed is inside a snapshot.

**Test.** `TestMovedListenersAndConsumers`, in its part "a consumer's snapshot", is expected to fail. It checks that the bookmark is free, and then forces the move.
