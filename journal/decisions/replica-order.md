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
