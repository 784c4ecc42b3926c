# `machine retire` trusts a router that never ran (open)

**Found by** an independent tester of the operator's tools, in release 0.4.0.

**How it shows.** A new router can't start, as when its port is taken. The old one's machine is retired all the same, and no status complains. After the same in each zone, the cluster has no router.

**Cause.** `World.ZonesWithRouters` counts a router if its machine's host answers.

**Not fixed.** A cure is to count only those that their hosts report ready, and to have `control status` name the others.

**Test.** `TestOpenBugsOfReplacedRouters`, in its part "a successor that cannot start", is expected to fail.
