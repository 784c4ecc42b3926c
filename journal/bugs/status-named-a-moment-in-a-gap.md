# `status` named a moment that could not be restored

**Found by** an independent tester of backups, by reading release 0.3.0.

**How it shows.** After a gap, `status` gives the gap's start as the newest moment, even if the span before had no base backup. It can also give one shard's newest moment that lies in another's gap.

**Cause.** A primary took that moment from its own head, and `status` took the least of the shards'.

**Fix.** After a gap, a primary reads the earlier heads as a restore does, and reports their last stretch. `status` joins the shards' stretches by the function that restores use. It still reads no other file: that is `verify`'s job.

**Test.** `TestTheNewestMomentLiesInNoShardsGap`.
