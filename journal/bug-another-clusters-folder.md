# An unlabelled folder of another cluster can lead (open)

**Symptom.** A shard's three nodes are started on folders of the same shard of another cluster, with no `label.json`, as an earlier release leaves them, and no `topology.json`. One leads, with the other cluster's data.

**Cause.** [A winner with no label asks its SQL which shard it is](bug-another-shards-folder.md), but does not check which cluster.

**What protects a shard.** A label, which each folder gets once it has been on duty under this release. And the folder's own `topology.json`: with that, a node took itself for one of the other cluster, reached no peer, and never led.
It then only says that its peers are silent, and logs that it refused a topology.

**Test.** `TestUnlabelledFolderOfAnotherShardNeverLeads/of_another_cluster` in `internal/scenario/damage`, which is expected to fail.
