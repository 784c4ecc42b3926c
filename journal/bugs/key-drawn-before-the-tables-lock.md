# A serial key is given twice despite `LOCK TABLE` (open)

**Found by** an independent tester of short cuts and pooling, in release 0.3.0.

**How it shows.** A session locks a table and sets its sequence to `max(id)`. An insert that waits for the lock has drawn its key already, so a later one gets 23505.

**Cause.** A serial shard key is drawn before the insert reaches any shard.

**Left to try.** [Locking the table first](steps-read-before-the-tables-lock.md) would mend it, but gives every such insert a commit in two phases. A shard could instead refuse a key that is older than its sequence's last reset.

**Test.** `TestWhatShardsDecideAlone/a_key_behind_a_lock` is expected to fail.
