# A rollback beside the first move stopped the cluster

**Found by** an independent tester of the operator's tools, in release 0.3.0.

**How it showed.** The cluster's first step was waiting for a transaction when `upgrade --rollback` came. The step then committed, and the rollback took all zones to 0.2.0, which served nobody.

**Cause.** The control plane looked for moved rows only as the command arrived.

**Fix.** It looks before each of the rollback's actions, and halts. That came with the fix of [a like bug](rollback-past-a-spanning-constraint.md). A zone that has already gone back serves nothing until it is upgraded again.

**Test.** `TestARollbackHaltsOnceRowsHaveMoved`.
