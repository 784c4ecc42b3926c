# `zoneproof changes` exits when its session is ended (open)

**Found by** an independent tester of the change stream.

**How it shows.** It exits with 1, though its next URL answers, if its door is stopped by SIGTERM. So it does if its reader stalls for longer than a stored `idle_session_timeout`. No change is lost.

**Cause.** It is told 08007 or 57P05, and `final` takes both for lasting. A stopping door closes a session quietly only if that is at rest at a tick, which a consumer hardly ever is. A client that writes back to back can get 08007 in the same way.

**Not fixed.** The cures are to take class 08 and 57P0x for passing, to connect with no timeouts, and to have a stopping door close a session as soon as an answer leaves it at rest.

**Test.** `TestAConsumerOutlastsTheEndOfItsSession` is expected to fail. It checks only how those two codes are judged.
