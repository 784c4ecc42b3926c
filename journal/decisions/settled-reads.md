# A read of settled rows needs no round

## Problem

On [256 shards](fleet-time.md), requests spent a quarter of their time at the gate, and two in three of those were reads. A read on a primary took twice as long as one on a replica.
It waited for the next round to gather, for a barrier's flush here, and for another on a replica. During a sale some WAL is always unflushed, so each round had a barrier, though few reads had seen any of that WAL.

## Options

| | Verdict |
|---|---|
| **The node knows which keys have a commit that has not passed. Other reads wait only for a probe** | Chosen |
| The same with no keys: a read joins the round of the last commit | Kept only for a read whose key has such a commit. At 200 commits a second, most reads would still wait for two flushes |
| The WAL tells which keys have changed, as for the [cache](read-cache.md) | The node sees only flushed WAL, so that needs the barrier |
| Reads use a snapshot from the last round that passed | A replica could then be ahead of its primary, and exporting a snapshot writes a file |
| Reads use the lease | Linearizable reads would rest on clocks |
| [The router probes](confirming.md) | It saves one more crossing, but puts half of rule 1 in routers |

## The rule

A stream is *pure* while every step has been tame, has named no sequence or view, has been no insert and in no global snapshot, and while PostgreSQL says that it has no transaction id. So an `UPDATE` that finds its seat taken is pure.
Each of its requests takes a **ticket**, which is a number above that of every probe so far. An inert one does that as it arrives, so that its probe travels while it runs. One probe is out at a time, and most go only to the quicker replica.

A stream that is not inert **unsettles** its footprint before PostgreSQL is sent its commit, or every key if it was not tame or its footprint has more than keys.
That lasts until a round has passed which began after its backend was done. A prepared part unsettles its keys until its end is durable, and so does the adoption of a map after a vouch.

Once a pure request's answer has been read, the node looks at the keys of all its stream's requests.

| Their commits | The answer waits for |
|---|---|
| Have all passed | A probe that is numbered no lower than its ticket |
| Have all come to the gate | That, and the last round that anyone has asked for |
| Don't matter, since it is a bare `COMMIT` or `ROLLBACK` | A probe. For a `ROLLBACK` the last request's will do |
| Otherwise; or it is an error, comes in parts, or used more than keys | A round of its own, as before |

## Proof

1. **It shows only what is durable.** A pure request shows rows and catalogs, which change only by commits. Every commit of those goes through a stream, the finishing of a part or an adoption, as rule 20 already needs.
   If it can change a row that the read can see, their footprints share a key (rule 19), and one that can change a catalog unsettles all. It did so before it could show, and so before the look. If it is no longer
   counted then, or is counted as at the gate, a round that began after it has passed by the time the answer leaves. Earlier epochs' commits are covered by the first round, without which no ticket counts.
2. **It misses no acknowledged write.** A replica answers a probe only while it follows the epoch. That probe was numbered after the ticket was, and so sent after the request came. So no later epoch had been won when the client asked, and every write
   that had been acknowledged by then is in the snapshot. A probe's number is usually the time, so that it renews the lease, but the ticket compares only counts.
3. **It has a place in the order.** A later epoch may begin between the probe and the snapshot. All that the read shows is durable, and so comes before that epoch's first write. The read is then placed just before that write, which is after it was asked.
4. **Positions.** The answer carries the durable position as of its release, which by 1 covers all that it shows. A cached answer must stand up to that position, and no later commit to its key could be seen, here or on a replica.
5. **Holds and handovers.** It still waits for reply holds. A round releases every answer that came before it, so a drain's last round is behind these too.

A read that a stale page had made write WAL used to be stopped with its barrier (rule 26). It is now like [any other that reads one](../bugs/query-reads-a-stale-page.md).

## Other answers

A token whose writer [may have found its work done](freshness.md#a-writer-that-finds-its-work-done) asks each shard that it reads for a position. One taken seat marks a pooled connection's token for 5 s, so a sale asked that 0.8 times for each checkout.
The position must cover that shard's part of any commit that the session has seen, and the request first waits until such parts are finished. If every finished part's end is durable by then, it now waits only for a probe. Any other commit that a client has been told of has passed already.

An [asynchronous index's](async-indexes.md#the-proof) listing needed the gate only to rule out a later epoch. A row that it shows too early gives one entry too many, and one that it lacks too early has a durable entry. So it now waits for a probe.
Its search does too, unless DDL or a chunk move is unsettled: a watermark is raised only once its entries are durable, and a sweep's removal is right whether it lasts or not.

## A lone replica's lease

On 64 shards with a zone down, the longest checkouts were on shards whose survivors were short of CPU. A probe took up to 300 ms there, so each statement of a writer waited for its [lease](../bugs/fenced-writer-reads-stale-rows.md), and held its rows meanwhile.
Long leases were not asked for, since the quickest heartbeats still showed a near replica. With one replica left, a primary now goes by its slowest probe of the last 2 s. The proof of grants doesn't depend on why one is asked for.
The price is that a handover to that replica may wait up to 300 ms. No other failover can happen then, short of the third seat's return.

**Tests.** `TestAReadOvertakesNoCommitThatItShows` stops the walsenders, so that probes pass and WAL does not, and then loses the commit in a failover. `TestAFencedPrimaryAnswersNoReadOfSettledRows` reads from a primary that has been replaced.
Each failed when the check that it guards was removed. The older tests of fencing did not, since their writers unsettle the row.
`TestOnlyAReadOfSettledRowsNeedsNoRound`, `TestAConfirmationNeedsAProbeFromAfterItsTicket` and those of `commits/settled_test.go` cover the cases.
