# `SET CONSTRAINTS` in a function reached one shard

**How it showed.** A tester of clients deferred all constraints in a function, and then wrote on another shard. A constraint trigger fired at once there, and a wrong total was committed.

**Cause.** Only a statement of its own was sent to every part.

**Fix.** The router can't know whether the code took that branch, so it can't repeat it elsewhere. A transaction whose code has `SET CONSTRAINTS` may use one shard, and a second gets 0A000. That keeps the usual
function for one key working. Dynamic SQL counts if the code, the statement or a parameter has those words. One that hides them was not seen until [a later fix](computed-set-constraints.md).

**Test.** `SET CONSTRAINTS`, in `TestCodeReachesNoFurtherThanItsShard`.
