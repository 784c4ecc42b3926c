# A loss of etcd leaves a shard that blocks restores

**Found by** an independent tester of the operator's tools, in release 0.3.0.

**How it shows.** etcd loses its data during `control shard add`, before the hosts have the shard's files. No command then founds or removes the shard. No later moment of the cluster can be restored, and no other shard can be added.

**Cause.** Only etcd has the new seats' charters, and a second run issues none. A restore wants backups of every shard in the topology, whether it has joined or not.

**Fix.** A head now counts only the shards whose joins its own has prepared, so restores work.
A second `control shard add` signs the seats' files again. The control plane keeps those that etcd lacks, if shard 0 says that the shard has not joined. It drops the charters if it knows of an epoch of that shard.

**Still open.** After a `reissue`, hosts have keys with no charter and ask for no more, so the command must come before that. No data is at risk.
A host would have to take a charter for a node that has already run, which is what rule 11 forbids for an emptied disk. That was not tried.

**Tests.** `TestAShardThatWasNeverFoundedBlocksNoRestore`. It lists a shard with no files, and doesn't empty etcd. `TestAShardWhoseFilesWereLostIsFoundedAfterAReissue` is expected to fail.
