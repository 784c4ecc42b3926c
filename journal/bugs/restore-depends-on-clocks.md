# A restore depends on clocks (open in part)

**Found by** the developers, who described it in the manual of release 0.3.0.

**How it shows.** A quiet shard's clock falls 90 s behind, half a minute after the moment. A restore has what that primary committed before it handed over, and transactions across shards in part.
A clock that is ahead in an outage of the storage makes it lack writes instead.
With any difference between clocks, it can also have the later of two separate transactions without the earlier.

**Cause.** Each shard is cut by the dates in its WAL, and the cuts are mended only within 20 s of the moment.

**Fix.** Dates that were too late [were already corrected](restore-stopped-at-a-clocks-jump.md) by the middle one of the seats' clocks. Now early ones are too: a record that is dated over 2 s before its chunk's `After` counts as of then.
It was not acknowledged before that, so no restore to an earlier moment must have it. A head's own time is no longer that of a clock which is ahead.
While the storage is away, the primary notes the durable position and the agreed time every 6 s, and later ends a chunk at each such mark. Replicas keep such marks too, since a primary with a wrong clock soon hands over: without them the tear still showed. So one wrong clock moves a date by seconds, which the mending covers.

**A wrong first version** took the agreed time as it was. That counts the last round trip in, so after a pause of the machine it would have postdated commits by true clocks. It is now bounded by the round that follows.

**Still open.** Two wrong clocks in one shard, or one in an outage whose last primary was restarted or away meanwhile, since marks are kept only in memory. And the order of two separate transactions that are closer than the clocks' difference:
either order leaves the same WAL, so no reader can tell. Each commit would have to carry a hybrid clock, which was not tried.

**Cost.** An outage leaves up to 2,048 more chunks.

**Tests.** `TestACommitCountsAsNoEarlierThanTheSeatsAgreed` and `TestWALIsDatedWhileTheStorageIsAway`. `TestARestoreHasNoCommitWithoutAnEarlierOne` is expected to fail.
