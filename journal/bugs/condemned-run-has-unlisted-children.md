# A starved primary's backends may go unlisted

**Found by** an independent reader of [the handover's proof](../decisions/starved-primaries.md#proof), before release 0.4.1. It was not staged.

**How it would show.** A starved primary hands over, and its node can't read `/proc/PID/task/PID/children`. The kernel may lack `CONFIG_PROC_CHILDREN`, or the node may be out of file descriptors for that moment.
The seat then reads its position and stores its successor's WAL while the old backends can still write.

**Cause.** `ChildrenOf` takes a failed read for an empty list, so `Condemn` stops only the postmaster and reports success. A kill did not rest on that list, since it waits for the descendants.

**Fix.** `Condemn` gives up on an empty list, since a postmaster always has children, and the run is then killed. A read that fails midway gives an empty list too.

**Test.** `TestAProgramWithNoListedChildrenIsNotCondemned`.
