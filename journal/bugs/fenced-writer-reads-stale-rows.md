# A transaction that had written read stale rows on a fenced primary

**Found by** a review of release 0.3.0's documented limits.

**How it showed.** A primary was cut off with its zone's router, and was replaced. A transaction that had written there went on reading rows that the new primary had changed. Its `COMMIT` or `ROLLBACK` failed, and nothing of it was applied.

**Cause.** Such results are provisional, and don't wait at the gate (rule 1).

**Fix.** They now need a **lease**: a replica must have answered a probe that was sent less than 40 ms before the request came, or since. A lease in use is renewed every 13 ms, by a probe that needs no flush. It can queue behind megabytes of WAL for a stalled disk.
A result that has none after 500 ms goes to the gate, and fails there. A winner lets no round pass for 50 ms.

**Proof.** A replica answers a probe only while it follows the epoch, and stops before it votes (rule 5). So if one has answered a probe that was sent at time *t*, no later epoch had been won by *t*, just as for a round of the gate.
None has then served before *t* + 50 ms by its winner's clock, which is no earlier than *t* + 40 ms by the primary's. The request came before that. So every write that was acknowledged before it was sent is in this primary's log.

A probe's number is now the boot clock's reading, or one more than the last. Numbers only rise, and a round needs one that was given after it began, so the gate itself still rests on no clock. Replicas of earlier releases answer any number.

**Wrong at first.** An independent tester of fixes made the only replica's link slow. With a round trip of 50 ms, each lease was over as its answer came, and a hot row fell from 317 sales a second to 17.
Release 0.3.1 therefore stretched the lease to two round trips, up to 400 ms, and hoped that no election would end sooner. The proof didn't cover that, so the bug stayed open on slow links.

**Long leases.** A probe now asks for one, and the replica's answer **grants** it (`gate/grants.go`). For a quarter longer than the lease, that seat acknowledges and confirms nothing in another epoch,
and lets no round pass as a winner. It still votes, so the election and the promotion run meanwhile. The primary asks for three round trips, up to 240 ms, and only if the nearer replica that follows is over 20 ms away.
That distance is the quickest of the last 20 heartbeats' round trips, since busy cores delay some answers and a slow link all. So on quick links nothing is granted, and no failover waits.

**Proof.** Say that R has granted a lease *L* for a probe that P sent at *t*, and that P accepts a request which came before *t* + *L*. A round of a later epoch needs two seats, its primary and a replica. So it needs R or P.

- R followed P's epoch after *t*, so it had helped no later one by then. It runs one task at a time, and records the grant in that task. It then helps none until 1.25 *L* later by its own clock, which is no sooner than *t* + *L* by P's.
- P accepts a grant only while its gate runs, and it takes up no other task until that has ended.
- A new process has forgotten its grants. So it assumes the longest, as of its start, which is after the last process's end.
- A seat's new machine can start while the old one still counts. But it is proven only after both peers have begun to refuse the old one (rule 11), and it assumes the longest grant again at that moment.
  That covers a grant by R's old machine, and one to P's.

So no later epoch had acknowledged a write when the request came.

A replica of an earlier release ignores the request and grants nothing, so its primary has only the short lease. The third seat's release doesn't matter. A node that is stopped waits out its grants before it exits, so a rollback forgets none.

**Every lease is now a grant.** A winner's 50 ms counted from its election, though the last probe was usually long before that. Now a replica grants 40 ms with each answer, from when the probe came, and the winner's own wait is gone.
The proof above holds with *L* = 40 ms, since a probe comes no sooner than it is sent. P accepts neither kind of lease once its gate has ended. After a zone's loss nobody waits, since its detection takes longer.

Release 0.3.1 keeps no grants. As a winner it waits 50 ms itself. As a replica its acknowledgements are shorter, and a winner holds those back until 50 ms after its election. So the first proof covers every round that such a seat helps.
The vote could have carried the voter's last probe instead. But a seat that did not vote may be the one that acknowledges, and that would have been a second mechanism.

| Other options | Why not |
|---|---|
| Every winner waits 300 ms | It would multiply the stall of a planned failover |
| Ask whenever two probes were slow, as the stretch did | Busy cores and queued WAL slow probes too, and a failover would then wait just when it costs most |
| Ask by a probe's lowest bit, once all seats are upgraded | Earlier releases accept longer messages, so the answer itself can say what was granted. Nothing need know the others' releases |
| A granting replica doesn't vote | The wait would come before the election's round trips, and not beside them |

**Limits.** The bug returns, and nothing worse, if clocks differ in rate by over a fifth, or a machine is paused and its boot clock doesn't notice. Without a message or a clock, a primary can't know that it is replaced.
An earlier release has it as it did before, as a primary or a winner. So it does if it replaces a killed node within 300 ms.
Results stay provisional, since they may show a commit that a failover then loses.

**Not taken.** With no clock, each statement would wait for another zone. A hot row would then stay locked for one more round trip for each later statement of its transaction.

**Cost.** After a crash or a handover, the next epoch serves no sooner than 50 ms after the last probe. On a quiet shard, a writer's statement waits for one round trip to a replica. With both replicas lost, it fails as its `COMMIT` would have.
A transaction of three statements on one hot row ran 555 and 537 times a second before, and 555 and 567 after, with 32 clients and 1 ms between zones.
On slow links a handover waits up to 300 ms, and past a round trip of about 220 ms most statements wait for one. So do they in the first second on a slow link, and on quick links while probes take over 27 ms.

**Tests.** `TestFencingCoversOpenSessions`, `TestAFencedPrimaryGivesAWriterNoRows` and those of `gate/lease_test.go`. None is quick enough to strike within the winner's 50 ms.
For grants, `TestAReplicaConfirmsNoLaterEpochWhileItsLeaseLasts`, `TestAWinnerOutlastsTheLeaseOfAReplicaThatKeepsNoGrants` and `TestALongLeaseIsAskedForOnlyIfEveryReplicaIsFar`.
