# `zoneproof changes` exited with 1 on an early signal

**Found by** an independent tester of the change stream, as a lead.

**How it showed.** A SIGTERM before any router had answered gave "interrupted" and status 1. The manual promises 0.

**Cause.** Only the loop that prints took the end of its context for no error.

**Fix.** The search for a router does so too. It costs nothing.

**Test.** `TestASignalBeforeAnyRouterAnswersIsNoError`.
