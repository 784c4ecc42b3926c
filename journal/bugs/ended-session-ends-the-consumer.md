# `zoneproof changes` exits when its session is ended

**Found by** an independent tester of the change stream.

**How it shows.** It exits with 1, though its next URL answers, if its door is stopped by SIGTERM. So it does if its reader stalls for longer than a stored `idle_session_timeout`. No change is lost.

**Cause.** It is told 08007 or 57P05, and `final` takes both for lasting. A stopping door closes a session quietly only if that is at rest at a tick, which a consumer hardly ever is. A client that writes back to back can get 08007 in the same way.

**Fix.** Both codes now count as passing. 57P01 still ends the command, since an operator who ends its session means that. A stopping door can still give a client that never rests 08007, as the manual says.

**Test.** `TestAConsumerOutlastsTheEndOfItsSession` checks how the codes are judged. The tester's two scripts were run again on the real programs.
