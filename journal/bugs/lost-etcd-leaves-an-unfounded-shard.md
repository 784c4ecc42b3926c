# A loss of etcd leaves a shard that blocks restores (open)

**Found by** an independent tester of the operator's tools, in release 0.3.0.

**How it shows.** etcd loses its data during `control shard add`, before the hosts have the shard's files. No command then founds or removes the shard. No later moment of the cluster can be restored, and no other shard can be added.

**Cause.** Only etcd has the new seats' charters, and a second run issues none. A restore wants backups of every shard in the topology, whether it has joined or not.

**Fix.** A head now counts only the shards whose joins its own has prepared, so restores work.

**Left to try.** Issue charters again for a shard that provably was never founded.

**Test.** `TestAShardThatWasNeverFoundedBlocksNoRestore`.
