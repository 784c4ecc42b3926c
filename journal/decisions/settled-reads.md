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

## What a sale asks of the gate

One primary counted its waiters for 4 s, at 1,200 requests a second. This was before tokens were spared.

| | Count | Now waits for |
|---|---|---|
| Commits | 838 | A round. It is a checkout's only one |
| Reads of settled rows | 1,546 | A probe |
| Reads of rows whose commit is at the gate | 79 | That commit's round |
| Other reads | 4 | A round |
| Taken seats and their rollbacks | 68 | A probe for both |
| Tokens' positions | 692 | A probe |
| Deliveries of entries, and levels | 51 | A round |

## Figures

The builds differ only by this entry's changes and [the outbox's writer](node-profile.md). They ran alternately on a quiet 32-core AMD EPYC virtual machine, with four clusters at a time on one disk. Times are medians, in ms.

| | Before | After |
|---|---|---|
| **Four shards through a door, 3,600 a second:** a primary's read | 14.4; 12.3; 12.0 | 9.4; 8.3; 8.2 |
| Its p99 | 48; 39; 36 | 31; 27; 24 |
| A checkout | 30.5; 25.7; 25.5 | 28.8; 25.5; 24.4 |
| Nodes' machines, µs a request | 1,065; 1,013; 1,025 | 1,072; 961; 945 |
| **Two shards on three full cores, a zone down, 192 clients:** requests a second | 8,145; 8,722; 8,167 | 8,689; 8,640; 8,789 |
| A primary's read | 24.8; 23.6; 23.8 | 17.8; 17.8; 17.7 |
| A checkout | 45.2; 43.5; 44.8 | 55.5; 58.5; 54.2 |
| **4,220 a second on each of two shards, a zone down:** µs a request | 429; 413; 414 | 413; 412; 404 |
| A primary's read | 33.0; 29.5; 24.3 | 28.9; 45.6; 20.6 |
| A checkout | 65.9; 58.8; 44.3 | 71.5; 102.4; 51.1 |
| **Only primaries' reads, 384 clients:** µs a request | 35; 34; 34 | 32; 31; 29 |

At 4,220 a second, the routers, the client and the proxy shared three cores, which were probably the limit, and probes pass through that proxy. So that sale ran again with eight for those. The host withheld CPU from the first run of the earlier build.

| Two shards, a zone down | Before | After |
|---|---|---|
| **4,220 a second each, on eight cores:** a primary's read | 17.7; 10.8; 12.4 | 7.3; 7.8; 8.2 |
| A checkout | 27.9; 16.9; 19.3 | 16.0; 18.1; 19.2 |
| µs a request | 581; 407; 417 | 443; 454; 420 |
| **On four:** a primary's read | 825; 16.5; 16.6 | 10.8; 12.0; 11.4 |
| A checkout | 879; 26.5; 26.3 | 26.4; 30.6; 28.7 |
| µs a request | 404; 384; 391 | 382; 397; 399 |
| **3,500 a second each, on five cores of a shared Intel machine:** a primary's read | 20.8; 15.1; 10.2 | 6.7; 6.4; 7.6 |
| A checkout | 26.1; 20.7; 16.1 | 14.4; 13.0; 20.8 |
| µs a request | 368; 350; 379 | 419; 416; 445 |

So a primary's read is about a third quicker. **A checkout is not surely quicker, and on nearly full cores it is up to a sixth slower.** In a closed loop, the time that reads no longer wait is spent in checkouts.
On full cores a request costs what it did. With cores to spare it costs up to a sixth more, probably since the gate's smaller crowd gathers less.

**It brings more refusals in overload.** That closed loop had 261, 346 and no 40001s, against none. Three more runs on another machine had 1,789, 10 and 4, against none in one. Those were all a router's refusals of a shard that
[fills a pool](../../docs/queues.md), and were retried. Probably the clients that used to wait at the gate now queue for the busier shard's writes, which then hold half the pool. That is not proved, and the routers' thresholds are unchanged.
At 4,220 a second there were 5, 7,918 and 4, against 171, 22 and none, whose messages were not kept.

With an unused asynchronous index, an idle shard's three nodes took 37, 39 and 30 ms a second, against 59, 58 and 64. Those ran side by side on a busy machine. The lone replica's lease has not been timed.

## What was wrong at first

- **That reads leaving the gate would save CPU.** The first build cost 9% more at 1,200 a second. The crowd at the gate fell below eight, so it no longer gathered, and each commit and each read of a key just written had a round to itself.
  A round costs about 1.1 ms of CPU on three seats, and a probe of both replicas 0.2. Joining the commit's round, probing one replica and sparing tokens won that back.
- **A shard that only answered reads would have rested,** since a rest counted only rounds. It now counts tickets too.

## Limits

A read of an unsharded table has no key, so it waits for a round as before. So does every read while a statement that is not tame runs in a transaction of its own, as a long `VACUUM` does.

**Tests.** `TestAReadOvertakesNoCommitThatItShows` stops the walsenders, so that probes pass and WAL does not, and then loses the commit in a failover. `TestAFencedPrimaryAnswersNoReadOfSettledRows` reads from a primary that has been replaced.
Each failed when the check that it guards was removed. The older tests of fencing did not, since their writers unsettle the row.
`TestOnlyAReadOfSettledRowsNeedsNoRound`, `TestAConfirmationNeedsAProbeFromAfterItsTicket` and those of `commits/settled_test.go` cover the cases.
