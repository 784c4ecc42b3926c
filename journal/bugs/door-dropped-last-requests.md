# The door dropped a client's last requests

**Found by** an independent tester of the door, in release 0.3.0.

**How it showed.** A client sent a transaction, closed its sending side, and read on. Nothing was stored or answered.

**Cause.** The door ended the session at the end of its input.

**Fix.** It passes that end on after the input, and the router closes the lane. As with a direct client, the router stops a request that goes on for over 0.1 to 0.2 s after the end.

**Failed attempt.** The first fix still closed the socket with answers unwritten, since the door's wait for the client's close ended at once. The test showed it.

**Cost.** It takes both a door and a router of release 0.3.1.

**Test.** `TestADoorPassesOnTheLastRequestsOfAClient`.
