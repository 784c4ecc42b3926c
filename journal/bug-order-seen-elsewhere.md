# Open: the order of commits, where no primary keeps it

These follow from reading the code. The first has been seen only in a unit test, and the others are the manual's limits on replicas.

## A commit that is first seen outside a statement's shards

A statement reads shards A and B. While it takes its snapshots, transaction T commits on A and C. Before T is acknowledged, another client sees it on C, and then writes on B. The statement can see that write and miss T.
The same holds if the client learns of an unacknowledged commit from a replica or the change stream. All of it must fit between the statement's first snapshot and its last. A statement on all shards has no C, and whatever followed from
an acknowledgement is [ordered](bug-later-commit-without-earlier.md).

| Considered | Why it was not built |
|---|---|
| Hold back A's answer to T's `PREPARE` | B's snapshot may be waiting for T, by rule 19. Each such cycle would stall A's answers until the hush broke |
| Try again whenever a part was prepared under the hush | Never ends under steady transfers of the same keys |
| Then hush every shard | A lookup of two shards would need a backend on all, and would fail with any |

The first two would do if they were kept to transactions that have a shard outside the statement. A part would have to know all its transaction's shards, through a failover too. That is the next thing to try.

`TestAHushAllowsForAPartThatIsPreparedUnderIt` is expected to fail.

## Replicas may show a commit on only some of its shards

So a session can also see a reference row go back, if it joins it on one shard and then on another.

No replica can prevent this by itself. Say that A's replica has shown T, and that B's replica is a moment behind, so that the other one acknowledged T's `PREPARE`. It then holds exactly what it would hold had T never used B, and nothing on
A's replica tells a reader which transactions it has seen. So before each read that follows one of another shard, the router would have to ask B's primary. That read would then wait for the primary, and fail without it, which is what
`read_from = 'primary'` already offers. The router does it only for [a retry's token](bug-token-misses-what-a-retry-found.md).

## A replica and its primary may order two concurrent commits differently

PostgreSQL shows a commit when its backend leaves the list of running transactions, and replays commits in the order of their records. Nothing outside it lies between the two steps. A node could make them agree only by letting one commit
run at a time on each shard. Neither reader sees a state that contradicts any acknowledgement, and one connection never sees a commit vanish, since its next read waits for all that the last could have shown.
`TestReplicaReadsAgreeOnTheOrderOfCommitsOnlyWithinANode` shows it.
