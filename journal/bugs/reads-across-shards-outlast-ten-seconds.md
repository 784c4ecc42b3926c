# Far past capacity, reads across shards outlast 10 s (open)

**Found by** an independent tester of overload.

**How it shows.** 4,500 connections mix checkouts on two of three shards with a small sum over all, on four cores. With no fault, statements get no answer for over 10 s.

**Two causes that are fixed.**

- Each shard of each round of a global snapshot had its own 9 s in a node's queue. They now share them (`TestTheShardsOfASnapshotShareOneDeadline`). A reader that has taken over 10 s was waiting for a lock, and starts afresh.
- A request that a prepared part holds up for 50 ms reads PostgreSQL's locks, one request at a time. That queue had no deadline, and nobody left it when its own wait was over (`TestARequestWhoseWaitIsOverLeavesTheQueueToExamineParts`).

In one run each, 4,714 statements were late before, the longest by 19 s. With the first fix 442 were, and with both 1,384, by up to 16 s. The runs differ most by their failovers.

**Three more are fixed.** A node served its oldest waiter, which had used nearly all of its 9 s, and now [sets those aside](../decisions/past-capacity.md) (`TestWhatIsAdmittedPastCapacityHasTimeLeftToRun`).
Shard 0's node, which holds the queue of every read across shards, [was replaced when it starved](starved-primary-taken-for-lost.md). And a sixth of its time went to [searches for deadlocks](deadlock-searches-hold-up-prepared-parts.md).

**Still open.** In four runs with the first and last of those, 211 to 1,598 statements were late, and the longest took 15 to 22 s. That node had a fifth of a core.

- All its places to prepare were taken, and 631 requests were waiting for prepared parts, beside 2,287 in the queue for backends. A request may wait for those parts again once it has a backend, and a commit has its own waits.
  [Holding back commits across shards](../decisions/past-capacity.md#what-failed) left 43 late in one run.
- A hot row whose holders take over 2 s to commit still lets its crowd into PostgreSQL, where a statement took 11.7 s.
- The last of a single burst, with nobody behind it, is still let in at its deadline.

**Test.** `TestTheLastOfOneBurstHasTimeLeftToRun` shows the last of these, and is expected to fail.
