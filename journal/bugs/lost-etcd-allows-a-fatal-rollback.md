# After a lost etcd, a rollback to 0.2.0 stopped the cluster

**Found by** an independent tester of the operator's tools.

**How it showed.** A cluster was upgraded from 0.2.0 and got a constraint across shards, so `upgrade --rollback` was refused. Then etcd came back empty, and the operator repeated the upgrade's command, as the manual says.
The rollback was now accepted, and no router served.

**Cause.** With no record, the control plane judged the earlier images by what was running. That holds at an upgrade's start. But a repeated command takes those images from the topology, when the new release already runs.

**Fix.** What runs counts only if every machine still has its earlier image. Otherwise the hosts must say that those are of a later release than 0.2.0.

**Cost.** Hosts of an earlier release can't say so. After a lost etcd, a rollback to 0.3.0 may then be refused, and the error says to use `--image`.

**Test.** `TestAnUpgradeThatIsRepeatedAfterALostEtcdAllowsNoFurtherRollback`.
