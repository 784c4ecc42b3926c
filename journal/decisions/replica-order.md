# The order of commits on replicas

## One statement sees all of a commit or none

Each shard's replica replays its own WAL. Say that A's has shown T, and that B's is behind, so that the other one acknowledged T's `PREPARE`. It holds exactly what it would hold had T never used B.

| Option | Verdict |
|---|---|
| Read only primaries across shards | No report or lookup could use a replica |
| Ask the primaries for their counts before and after | Every such read would depend on them |
| Compare the replicas' recent commits by name | A name doesn't list its shards, so B's silence proves nothing |
| Compare how old those commits are with how stale the replicas are | Chosen. It adds no round trip while there are none |

A node answers with two durations. Its **lag** is taken before its snapshot, which then has every commit whose parts were all prepared that long ago ([proof](freshness.md#prepared-parts)). A primary's is zero, by rule 19.
Its **calm** is taken afterwards. It is the time since the node last received a `COMMIT PREPARED`, or began one as a primary. A replica sees each record before PostgreSQL does, and takes any gap in what it has seen for such a commit.

**Proof.** The router sent its first request at s, and has the last answer at e. Let T be in some snapshot. Its record was there by e less that node's calm, and all its parts were prepared before any committed.
Another snapshot has T if that is no later than s less its own lag. So all have it if the least calm is at least the greatest lag, plus e − s.
The router counts only four fifths of the calm, so the clocks may differ in rate by that much. Only durations cross between machines.

A lookup's search counts as one more read with a lag. An entry is durable before its transaction prepares, so the search named every shard to which T brought the value. A shared answer's lag grows by its age.
A cached answer shows no commit that its node had not received, and lacks none, by rule 34.

If the test fails, the router takes the snapshots again until it passes, 0.3 s are over, or a further commit comes. The transaction then keeps to primaries, where rule 20 can hold commits back.

Separate statements still have separate snapshots, each up to 5 s stale, and two commits on different shards can show in either order. The writer's token gives both.

## Two concurrent commits may show in another order than on the primary

PostgreSQL shows a commit when its backend leaves the list of running transactions, and replays commits in the order of their records. A stock standby differs from its primary in just this way, so it is a result that PostgreSQL gives.
A node could make them agree only by letting one commit run at a time on each shard.

The two commits overlap in time, and neither has seen the other or waited for its locks. So no reader sees a state that contradicts an acknowledgement. One connection never sees a commit vanish, since
[its next read waits](../bugs/replica-reads-go-back.md) for all that the last could have shown. `TestReplicaReadsAgreeOnTheOrderOfCommitsOnlyWithinANode` checks that each node agrees with itself.

## Calm outlasts a failover

**Problem.** On [64 shards](fleet-64.md), lookups by an asynchronous index took up to 3.8 s with no fault, and over 10 s near the top rate. The sale has no commit across shards.
But each seat's calm began anew with every epoch. So for a second or so after any failover, a lookup that used that shard failed the test, and then asked every primary, with a reply hold on each.
Those holds delay commits. On a fleet some shard is always failing over.

**Now.** The ledger reads the seat's own log through all epochs, so its calm is broken only by a rewind, a copy or WAL that it can't read. A new primary starts from that, since it commits no part before it has an order.
A replica's relay sees the records from some position on, before PostgreSQL does. Once the ledger has read up to there, the two have seen all between them, and the lesser of their calms counts. The ledger sees a record late, which only shortens its calm.
One of them must also have reached the end of the log that the seat held already. A replica that follows anew in one epoch is sent its last segment again, and can be fresh before that has all come.
A statement also takes its snapshots once more if a seat's epoch ended under the first.

12 shards on eight cores, 2,400 requests a second, and ten switchovers in 12 s. Six runs each, alternately:

| ms | Before | Now |
|---|---|---|
| Lookups' p99 | 253 to 373 | 112 to 147 |
| The longest lookup | 521 to 594 | 196 to 289 |
| Checkouts' p99 | 19 to 51 | 21 to 86 |

The checkouts' p99 went with their median, which the host moved between 3 and 5 ms for both builds. So a small cost is not ruled out.

## Primaries in the place of replicas

**Problem.** A statement whose replicas could not agree, or were lost, read primaries as any other does: under reply holds. Those keep a query from seeing a commit without an earlier one, which a replica read is never promised.
On [256 shards](fleet-256.md#what-was-found), just after a zone's return, a few such lookups delayed the commits of all shards for 10 s.

| Option | Verdict |
|---|---|
| A rewound seat learns its calm from its leader | It would spare these lookups the primaries, but needs a new message and a proof about another seat's log |
| A returned replica takes no reads for 5 s | It mends one cause of several |
| **Judge the primaries' snapshots by the replicas' test** | Chosen. It needs nothing new from a node |

**Proof.** It is the one above, which holds for any mixture of replicas and primaries. A primary's lag is zero, and its calm outlasts failovers, so the test passes unless a commit across shards is really near. If one is, the statement goes on with stamps and holds as before.
A transaction that comes to need the primaries, as by a lock, gets all of rule 20 from then on.

Eight shards, 1,000 requests a second, and half of the buyers looking up. One shard's links to the routers take 150 ms each way. Each zone in turn is frozen for 3 s, and these are the 8 s after each return, in three runs each, alternately.
The machine was overloaded by other work.

| ms, over nine returns | Before | Now |
|---|---|---|
| The longest lookup: median and range | 6,653 (2,584-9,226) | 2,355 (1,954-3,559) |
| Lookups' p99 | 1,867 (1,047-5,985) | 1,430 (957-1,911) |
| The p99 of the other shards' checkouts | 318 (256-356) | 196 (94-346) |
| Their longest | 442 (353-628) | 439 (333-477) |

The lookups' gain is clear. The checkouts' is within this machine's noise: one of the new build's three runs was as slow as the old one's.
