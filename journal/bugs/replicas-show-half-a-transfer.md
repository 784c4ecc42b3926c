# A read of several replicas could show half of a transfer

**Found by** the developers, who took it for a limit. An independent tester of the known list then showed it in release 0.3.0.

**How it showed.** A sum over two shards, read from replicas without the writer's token, gave a total that never existed. So could a lookup, a join, a cursor and a `COPY`.

**Cause.** Each replica replays at its own pace, and nothing compared their snapshots.

**Fix.** Replicas [say enough](../decisions/replica-order.md) for a router to tell that their snapshots are a cut. If they aren't, the statement waits a moment, and then reads primaries.

An independent tester found that a lookup which started over in a block met its own portal. That is now closed first.

**Cost.**

- Just after a commit across shards, DDL included, such a read can wait for 0.3 s, or 1 s in a block that needs its backends.
- While those commits keep coming, it reads primaries, and so waits for their failovers. It also does wherever it meets a node of an earlier release.
- A block that needs its backends then gets 40001, even if the commits are to other tables. The router keeps such blocks on primaries for as long as they meet more.
- A `SELECT` runs twice if such a commit arrives meanwhile, or if it gives a block over 1 MiB of unmerged rows.
- A large result has all its snapshots from the start, so replicas have longer in which to cancel it.

**Test.** `TestReplicasShowAllOfACommitOrNone`. That block's 40001 is still open, so its subtest is expected to fail.
