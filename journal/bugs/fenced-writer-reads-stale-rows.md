# A transaction that had written read stale rows on a fenced primary (fixed, except on slow links)

**Found by** a review of release 0.3.0's documented limits.

**How it showed.** A primary was cut off with its zone's router, and was replaced. A transaction that had written there went on reading rows that the new primary had changed. Its `COMMIT` or `ROLLBACK` failed, and nothing of it was applied.

**Cause.** Such results are provisional, and don't wait at the gate (rule 1).

**Fix.** They now need a **lease**: a replica must have answered a probe that was sent less than 40 ms before the request came, or since. A lease in use is renewed every 13 ms, by a probe that needs no flush. It can queue behind megabytes of WAL for a stalled disk.
A result that has none after 500 ms goes to the gate, and fails there. A winner lets no round pass for 50 ms.

**Proof.** A replica answers a probe only while it follows the epoch, and stops before it votes (rule 5). So if one has answered a probe that was sent at time *t*, no later epoch had been won by *t*, just as for a round of the gate.
None has then served before *t* + 50 ms by its winner's clock, which is no earlier than *t* + 40 ms by the primary's. The request came before that. So every write that was acknowledged before it was sent is in this primary's log.

A probe's number is now the boot clock's reading, or one more than the last. Numbers only rise, and a round needs one that was given after it began, so the gate itself still rests on no clock. Replicas of earlier releases answer any number.

**Wrong at first.** An independent tester of fixes made the only replica's link slow. With a round trip of 50 ms, each lease was over as its answer came, and a hot row fell from 317 sales a second to 17.
So if the last two timed probes both took over 20 ms, the lease lasts twice the quicker one, up to 400 ms. That row now sells 311, and 128 at 150 ms, where it sold 139 with no lease.

The proof doesn't cover such a lease. Replicas take about 350 ms to suspect a silent primary, which mostly outlasts it. A quicker election can leave it valid beside a new primary, for under 360 ms.
To have every winner wait that long would multiply the stall of a planned failover, and a probe has no room to ask one replica for a longer promise.

**Limits.** The bug also returns, and nothing worse, if clocks differ in rate by over a fifth, if a machine is paused and its boot clock doesn't notice, or for 40 ms if the winner runs an earlier release.
Results stay provisional, since they may show a commit that a failover then loses.

**Not taken.** With no clock, each statement would wait for another zone. A hot row would then stay locked for one more round trip for each later statement of its transaction.

**Cost.** A promotion that took 31 ms now serves after 50. On a quiet shard, a writer's statement waits for one round trip to a replica. With both replicas lost, it fails as its `COMMIT` would have.
A transaction of three statements on one hot row ran 555 and 537 times a second before, and 555 and 567 after, with 32 clients and 1 ms between zones.
If even the nearer replica's round trip is over 400 ms, most statements wait for it.

**Tests.** `TestFencingCoversOpenSessions`, `TestAFencedPrimaryGivesAWriterNoRows` and those of `gate/lease_test.go`. None is quick enough to strike within the winner's 50 ms.
`TestALeaseOutlastsASlowLinkButNotAPause/nor_a_winner's_wait` is expected to fail.
