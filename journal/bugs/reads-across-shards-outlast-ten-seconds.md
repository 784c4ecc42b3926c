# Far past capacity, reads across shards outlast 10 s (open)

**Found by** an independent tester of overload.

**How it shows.** 4,500 connections mix checkouts on two of three shards with a small sum over all, on four cores. With no fault, statements get no answer for over 10 s.

**Two causes that are fixed.**

- Each shard of each round of a global snapshot had its own 9 s in a node's queue. They now share them (`TestTheShardsOfASnapshotShareOneDeadline`). A reader that has taken over 10 s was waiting for a lock, and starts afresh.
- A request that a prepared part holds up for 50 ms reads PostgreSQL's locks, one request at a time. That queue had no deadline, and nobody left it when its own wait was over (`TestARequestWhoseWaitIsOverLeavesTheQueueToExamineParts`).

In one run each, 4,714 statements were late before, the longest by 19 s. With the first fix 442 were, and with both 1,384, by up to 16 s. The runs differ most by their failovers.

**Still open.**

- A node serves its oldest waiter, which far past capacity has used nearly all of its 9 s. On starved cores the rest of the statement takes seconds more. The cure is to refuse at once what can't begin in good time.
- Shard 0 holds the queue of every read across shards. Its node got a third of a core, fell silent, and was replaced up to three times in 30 s, though no primary gave way for slowness. [That is fixed](starved-primary-taken-for-lost.md).
  A sixth of its time went to routers' searches for deadlocks, each of which lists all of its streams.

**Test.** `TestAQueueThatIsTooLongRefusesEarly` shows the first of these, and is expected to fail.
