# A snapshot within a long request was 9 s stale

**Found by** an independent tester of clients and connectors, in release 0.3.0.

**How it showed.** A report sent several statements in one message to a replica, or called a volatile function. The replica was cut off for 11 s, and healed before the request ended. A statement in the middle missed a write that was 9 s old.

**Cause.** A replica checked its freshness before a request and before the answer, but not in between.

**Fix.** It counts the times that it becomes too stale, and refuses an answer if that count has risen since the request began.

**Cost.** A long query with a single snapshot is refused too, and runs again on the primary or gets 40001.

**Tests.** `TestAReplicaGivesNoAnswerToARequestThatOutlastedALapse`, `TestALapseOfFreshnessStillCountsOnceItHasEnded`.
