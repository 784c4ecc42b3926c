# `dev cut` doesn't stop routers' calls to each other (open)

**Found by** an independent tester of the routers' fixes, when [a fix](reboot-cuts-off-a-router.md) that relied on those calls misbehaved under a cut.

**How it shows.** With the link between two routers cut, one still lists the other's clients. Only the local cluster has this, so its tests show less than a real cut would.

**Cause.** A router takes those calls at its clients' address, which no proxy covers.

**No fix was tried,** for want of time. It takes a second address for each router in the topology, or a proxy in front of every client.

**Test.** `TestStatisticsAreTheClusters/a_cut_between_routers` is expected to fail.
