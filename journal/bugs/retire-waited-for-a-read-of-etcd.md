# `machine retire` timed out just after a zone's loss

**Found by** a developer's full run of the tests, in `TestAClusterGrowsIsRebuiltAtNewAddressesAndOutlastsTheNextLoss`. No release had it.

**How it showed.** The command failed with `etcd: context deadline exceeded`, five seconds after etcd had elected a new leader and while it took writes.

**Cause.** A member had asked for a read index during that election, and answered no read until that timed out, after 7 s. The fix for zones that are lost during a move had made the command read a list
of abandoned machines. Before, it only wrote.

**Fix.** Each such machine has a key of its own, so the command only writes again. The loop that moves seats reads them, and tries again by itself.

**Test.** That one. Nothing can make etcd lose that request at will.
