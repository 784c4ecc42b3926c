# `backup open` of an added shard names a role that is gone

**Found by** an independent tester of backups, in release 0.3.0.

**How it shows.** Until the shard's second base backup, the printed URL has the user `zoneproof_builder`, and connecting fails. With the owner's name put in, it works.

**Cause.** The owner's name comes from the base backup, and the first is taken before the shard joins and gets the cluster's owner.

**Fix.** The owner is read from the restored data.

**Tests.** `TestTheBackupsAroundAShardsArrival/after`.
