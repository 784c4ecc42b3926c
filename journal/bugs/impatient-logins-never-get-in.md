# A crowd of logins with a short timeout never got in

**Found by** an independent tester of limits, in release 0.4.0.

**How it showed.** Five seconds' worth of clients logged in to one router at once, with `connect_timeout=1`, and tried again after a pause. Almost none ever got in.

**Cause.** TLS hellos waited for a turn, oldest first, even after their clients had left. Once the queue was longer than the timeout, every turn went to such a client, and the retries kept it that long.

**Fix.** A hello whose client has gone, or whose login is past its 10 s, leaves the queue. While the oldest has waited over 250 ms, the newest goes first.

Skipping those who have left is not enough: the oldest that remains is about to leave. In the test, 302 of 1,000 then got in.

**Cost.** Past that point logins are not served in order. A patient client can wait until the crowd is in.

**Test.** `TestAnImpatientCrowdGetsItsTurns`.
