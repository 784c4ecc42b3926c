# A restore doesn't notice that a shard's newest files are gone

**How it showed.** With a shard's newest head file or its whole newest span deleted from the storage, a restore with no `--at` gave an older moment, or said that there was none yet. It printed the moment, and the data was right for it.

**Cause.** A head lists the files before it, but nothing lists the newest head. So its loss looks like a shard whose archiving had stopped.

**Fix.** After its first head in a span, each primary stores that head's name in the shard's file `witness`. A restore with no `--at` that doesn't find the head names it, and gives the newest moment that is left.
Moments that an earlier epoch's head covers can be restored with `--at`, also if the newest is damaged.

**Not chosen.** To have each head name the other shards'. That would not help a cluster of one shard.

**What no fix can see.** A storage that has lost the witness too, or has gone back as a whole, is just what it was at an earlier time. Backups of 0.3.0 have no witness.

**Also seen.** One `dev up --restore`, to a moment at which shard 0 lacked DDL that a vouch had lost, had not returned after 50 s.
Staged again, it returned after 55 s, and `status` named the lost DDL. By the code, `dev up` gives each router two minutes to answer `SELECT 1`, and such a shard refuses every statement.

**Tests.** `TestTheNewestMomentTellsALostHeadFromOneNeverWritten`, `TestALostSpanIsMissedUntilItsWitnessIsRemoved` and `TestAnEarlierEpochsHeadStandsInForADamagedOne`.
