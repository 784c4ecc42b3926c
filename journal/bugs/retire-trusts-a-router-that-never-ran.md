# `machine retire` trusts a router that never ran

**Found by** an independent tester of the operator's tools, in release 0.4.0.

**How it shows.** A new router can't start, as when its port is taken. The old one's machine is retired all the same, and no status complains. After the same in each zone, the cluster has no router.

**Cause.** `World.ZonesWithRouters` counts a router if its machine's host answers.

**Fix.** It asks the hosts, and counts only routers that they report ready. It waits 4 s for one that is starting. `control status` still doesn't name a router that can't start: `host status` does.

**Test.** `TestRoutersAreReplaced`, in its part "a successor that cannot start".
