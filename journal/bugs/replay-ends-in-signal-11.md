# A replica's replay crashed at each start (open)

**Found by** an independent tester of the core, once, in release 0.3.0.

**How it showed.** After a full disk with a zone cut off, a freshly copied seat's replay ended in signal 11 three times. Another copy cured it. Its data was not kept, and a second tester could not repeat it.

**Cause.** Unknown. It may have been one of the bugs of [copies](../decisions/pages.md) that 0.3.1 fixes.

**Test.** None, since it could not be staged. Nine rounds under writes each exhausted a disk with a zone cut off, and then did so again just after a wiped seat had started. No replay crashed, in 20 copies begun.
