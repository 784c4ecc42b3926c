# A new door gets the routers of the cluster's first day

**Found by** an independent tester of the operator's tools, in release 0.4.0.

**How it shows.** Once every router has been replaced, `door init` writes a folder that lists only retired ones, and that door serves nobody. Replacing the authority gives every door such a folder. `front-door` prints the old routers too.

**Cause.** Both read the `topology.json` that `init` wrote, and nothing renews that file.

**Fix.** `machine add` and `machine retire` renew that file, if it lies above their `--config` and is of the same cluster. Asking the control plane would have made `door init` need it. A folder that 0.4.0 left stale is mended by the next such command, or by a host's copy.

**Test.** `TestRoutersAreReplaced`, in its part "a new door's routers".
