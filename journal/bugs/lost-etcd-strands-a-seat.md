# After a loss of etcd, an added shard's seat can't move

**Found by** an independent tester of the operator's tools, in release 0.3.0.

**How it shows.** `machine retire` stops the seat, and its successor never starts: "etcd has no credentials". The shard stays on two seats. Only the new machine's `host status` says why, and names `reissue`.

**Cause.** The control plane has an added shard's keys only in etcd, and starts a move without looking for them.

**Fix.** No move starts for a seat whose keys are neither in etcd nor on the control plane's disk. `control status` says so, and names `reissue`.

**Failed attempt.** A first test emptied etcd, which once did not answer for two minutes on a busy machine. The present one deletes only the seat's keys.

**Test.** `TestAShardIsAddedOnSpareMachinesDuringASale`.
