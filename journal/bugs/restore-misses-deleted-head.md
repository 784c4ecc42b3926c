# A restore doesn't notice that a shard's newest files are gone (open)

**How it showed.** With a shard's newest head file or its whole newest span deleted from the storage, a restore with no `--at` gave an older moment, or said that there was none yet. It printed the moment, and the data was right for it.

**Cause.** A head lists the files before it, but nothing lists the newest head. So its loss looks like a shard whose archiving had stopped.

**A cure, not tried.** Each head could name the other shards' newest heads. That would not help a cluster of one shard. A restore with `--at` is refused, as for any moment that isn't covered.

**Also seen, and not explained.** One `dev up --restore`, to a moment at which shard 0 lacked DDL that a vouch had lost, had not returned after 50 s.

**Test.** `TestTheNewestMomentTellsALostHeadFromOneNeverWritten/lost` is expected to fail.
