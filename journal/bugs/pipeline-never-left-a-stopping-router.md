# A pipelining client never left a stopping router

**Found by** an independent tester of the door, in release 0.3.0.

**How it showed.** Clients that always had their next transaction on its way got 08007 two seconds into a planned restart.

**Cause.** The door moved a session only while nothing was unanswered.

**Fix.** The door asks a router that is stopping, slow or distant to yield the session. That stops at its next free bookmark, and says that it has run no more.

**Cost.** It takes both a door and a router of release 0.3.1.

**Test.** `TestAClientThatSendsAheadLeavesAStoppingRouterUnnoticed`.
