# A restore depends on clocks (open in part)

**Found by** the developers, who described it in the manual of release 0.3.0.

**How it shows.** A quiet shard's clock falls 90 s behind, half a minute after the moment. A restore has what that primary committed before it handed over, and transactions across shards in part.
A clock that is ahead in an outage of the storage makes it lack writes instead.
With any difference between clocks, it can also have the later of two separate transactions without the earlier.

**Cause.** Each shard is cut by the dates in its WAL, and the cuts are mended only within 20 s of the moment.

**Fix.** Dates that were too late [were already corrected](restore-stopped-at-a-clocks-jump.md) by the middle one of the seats' clocks. Now early ones are too: a record that is dated over 2 s before its chunk's `After` counts as of then.
It was not acknowledged before that, so no restore to an earlier moment must have it. A head's own time is no longer that of a clock which is ahead.
While the storage is away, the primary notes the durable position and the agreed time every 6 s, and later ends a chunk at each such mark. Replicas keep such marks too, since a primary with a wrong clock soon hands over: without them the tear still showed. So one wrong clock moves a date by seconds, which the mending covers.

**A wrong first version** took the agreed time as it was. That counts the last round trip in, so after a pause of the machine it would have postdated commits by true clocks. It is now bounded by the round that follows. It also trusted [the faster of two clocks](replicas-clock-postdated-commits.md).

**The tear** remained under two wrong clocks in one shard, or one in an outage whose last primary was restarted or away meanwhile. Commits across shards now log their [causes](../decisions/backups.md#causes),
by which a plan proves that it has read enough. If it has not, it reads more, or refuses.

**The tear at a span's start.** An independent tester of backups then showed one on the real programs. A shard's clocks were five minutes ahead, a true vouch began a new span on the other,
and a restore to just after that had one side of a transfer. A span began with no causes, so nothing said what its base backup rested on.

A span now gets an [anchor](../decisions/backups.md#anchors): a position on every other shard, which a router takes after the span has begun. Until it has one, its shard can only be restored alone.
A plan also takes in the causes of the shard's earlier spans, which guards the gaps of backups that 0.4.0 made, as far as those spans reached.

| Other cure | Why not |
|---|---|
| Offer only moments that causes prove whole | No backup of 0.3.1 has a cause, so none would open |
| Offer no moment in a span's first minutes | The same wrong clocks would measure those minutes |
| Refuse when the clocks are seen to differ | Two wrong clocks of three are what the dates go by, and backups record no comparison between shards |
| Only inherit the last span's causes | The commits in the gap itself have none, and nor do those from before backups were turned on |
| Log the anchor in the WAL, and offer no moment before it | One shard's outage would leave a gap in another's backups. In the head it counts for the whole span, whenever it comes |

**Still open.** A span that an earlier release began has no anchor, and the commits of 0.3.1 have no causes. For a moment that is closer to such a span's start, or to those commits, than the clocks' error, a tear is still possible.
Nothing that those releases stored can rule it out, and their backups must open. The subtest `with_a_commit_of_release_0.3.1,_which_logged_no_causes` is expected to fail.
Wrong clocks also move the moment itself. And a restore doesn't keep the order of two separate transactions that are closer than the clocks' difference.

**Why no fix is possible for that order.** Let A commit on one shard and B on another, through two routers, with no message between the two sides meanwhile. Say that A is dated just before the moment, and B just after it.

1. If the clocks are true, the promise demands A without B.
2. Now let B's clock be ahead, so that B was acknowledged before A began. Every process sees and stores the same as before. So the restore again has A without B, the later without the earlier.

A hybrid clock changes neither history, since it travels only with messages. It would order one session's commits and those that read each other's rows, but not this pair.
To rule the second history out, each commit must either hear from something that all shards share, or wait out the greatest skew before it is acknowledged. The first ends a shard's independence, and the second is 20 s.
Two wrong clocks of three are the same case: they are what one wrong clock would show, with the true time elsewhere.

**Cost.** An outage leaves up to 2,048 more chunks. A head has two more fields, and each router calls every shard once when spans begin. After a gap, the cluster has no new moment until a router has reached all shards.

**Tests.** `TestARestoreAfterAGapIsWholeOrRefused`, `TestARestoreIsWholeOrRefusedWhateverTheClocksSay`, `TestNoTornCutPassesForWholeWhateverWasRead`, `TestACommitCountsAsNoEarlierThanTheSeatsAgreed` and `TestWALIsDatedWhileTheStorageIsAway`. `TestARestoreHasNoCommitWithoutAnEarlierOne` is expected to fail.
