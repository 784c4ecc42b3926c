# A new door gets the routers of the cluster's first day (open)

**Found by** an independent tester of the operator's tools, in release 0.4.0.

**How it shows.** Once every router has been replaced, `door init` writes a folder that lists only retired ones, and that door serves nobody. Replacing the authority gives every door such a folder. `front-door` prints the old routers too.

**Cause.** Both read the `topology.json` that `init` wrote, and nothing renews that file.

**Not fixed.** A cure is to have `machine add` and `machine retire` renew it, or to ask the control plane.

**Test.** `TestOpenBugsOfReplacedRouters`, in its part "a new door's routers", is expected to fail.
