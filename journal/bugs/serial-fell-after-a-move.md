# A session's serial fell after a move

**Found by** an independent tester who checked a record of requests, in release 0.3.0.

**How it showed.** A zone was lost while another node of one shard restarted. A session moved, and its next row, on another shard, got a lower serial.

**Cause.** The router gave the old shard one second to tell its level, and then forgot the question. So it did after any commit whose reply was lost, with or without a door.

**Fix.** The session keeps the question until it is answered, and meanwhile draws from that sequence on no other shard.

**Cost.** While that shard has no primary, the session's draws from that sequence wait or get 40001, as requests to that shard do.

**Test.** `TestAMovedSessionDrawsOnlyOnceItsLastLevelIsKnown`.
