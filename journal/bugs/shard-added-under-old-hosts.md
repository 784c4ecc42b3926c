# A shard could be added under hosts of 0.2.0

**Found by** an independent tester of the operator's tools. Release 0.3.0 has it too.

**How it showed.** All but the hosts had been upgraded from 0.2.0. `control shard add` listed a shard that no host started, failed after 30 s without naming them, and barred a rollback.

**Cause.** It asked only whether nodes and routers run this release. A host of 0.2.0 takes no topology with an added shard.

**Fix.** It asks the hosts too, and refuses before it changes anything. Such a host is known by naming no release for its images. A silent one can't be judged.

**Cost.** Adding a shard waits once for any silent host's timeout.

**Test.** `TestNoShardIsAddedUnderAHostThatCouldNotStartIt` checks the judgement. The tester's script, which runs hosts of 0.2.0, was run again.
