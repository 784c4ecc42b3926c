# A rollback that should have been refused stopped the cluster

**Found by** an independent tester of upgrades and access, in release 0.3.0.

**How it showed.** After a table was sharded whose primary key lacked the shard key, `upgrade --rollback` took all zones to 0.2.0 and exited with 0. No router served.

**Cause.** Three things raise a shard's format past what 0.2.0 serves, and the control plane looked for two of them.

**Fix.** Primaries report the format itself. The control plane refuses by that, and halts a rollback if the format rises while it runs. It no longer refuses to go back to a release that it has seen to be later than 0.2.0.

Our first fix also refused to go back to 0.3.0, if that release's control plane had begun the upgrade. An independent tester of the fix found it. The control plane now asks the hosts too.

**Cost.** One small query on each primary after DDL.

**Test.** `TestNoRollbackGoesPastTheFirstMoveOfRows`, `TestARollbackAsksTheHostsWhatAnEarlierControlPlaneDidNotNote`.
