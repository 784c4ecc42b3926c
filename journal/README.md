# Journal

Each entry records one decision: the problem, the options with their numbers, what failed, and why one won. Entries describe the code as it was when they were written.
[The manual](../README.md#documentation) describes it as it is. A `.patch` file named after an entry holds an option that was built, measured and not kept.

## Keeping writes safe

| Entry | Question |
|---|---|
| [The engine](engine.md) | Why stock PostgreSQL, driven from outside? |
| [Elections](election.md) | Why does each shard choose its own primary? |
| [The gate](gate.md) | Why hold back the answer, and not the commit? |
| [Confirming the epoch](confirming.md) | Who proves that a primary still leads when it answers a read? |
| [Replay](replay.md) | Why does an open transaction fail at a failover? |
| [Mending](mending.md) | How does a shard get out of states that no failover ends? |
| [Migrations](migrations.md) | How does the SQL inside a running shard change? |
| [The change stream](change-stream.md) | Should one seat decode, or all three? |
| [Deferrable keys and unreadable rows](stream-keys-and-unreadable-rows.md) | What does the stream do with rows that a copy can't take? |

## Giving one PostgreSQL's answers

| Entry | Question |
|---|---|
| [Queries across shards](merge.md) | Where are the shards' rows merged? |
| [Joins by key](joins-by-key.md) | How does a join reach rows on other shards? |
| [Writes across shards](writes-across-shards.md) | How are inserts, copies and indexes split? |
| [Batches](batches.md) | How does one statement lock or change the first rows of a sharded table? |
| [The order of commits](commit-order.md) | How is a commit across shards seen whole? It has the proofs of rules 19 and 20. |
| [Global indexes](global-indexes.md) | Should entries be written with the row, or from the change log? |
| [Reference tables](reference-tables.md) | How do the copies stay identical? |
| [Sessions](sessions.md) | Where do cursors, prepared statements and locks live? |
| [What a backend keeps](what-a-backend-keeps.md) | What could pass from one client to the next? |
| [Sequences, roles and letters](sequences-roles-letters.md) | Where did release 0.1.0 differ from PostgreSQL in these? |
| [The router's layers](router-layers.md) | Why is there one path for both protocols? |

## Short stalls and low cost

| Entry | Question |
|---|---|
| [The baseline](baseline.md) | Which commit do measurements compare with? |
| [Stalls](stalls.md) | Where does a failover's time go? |
| [Planned failovers](planned-failovers.md) | Why is the old primary killed, and not shut down? |
| [The front door](front-door.md) | How does an ordinary pool leave a lost router? |
| [Slow seats](slow-seats.md) | When should a primary move? |
| [Queues](queues.md) | Who waits, and who is refused, under overload? |
| [Cost](cost.md) | What does a request spend its CPU on? |
| [Pipelining](pipelining.md), [sharing](sharing.md), [pacing](pacing.md) | Which work is done together, and how long does it wait for that? |
| [Where time goes](where-time-goes.md) | How can an operator find the slow shard? |

## Scale, audits and runs

| Entry | Account |
|---|---|
| [One machine](one-machine.md) | 256 shards on one machine |
| [Full size](full-size.md) | The bottlenecks on the way to 256 shards on separate machines |
| [4,096 shards](4096-shards.md) | What would break first, by arithmetic |
| [Audits from outside](audit.md), [the audit that stays](audit-across-shards.md) | What independent checks of the promises found |
| [Runs of 0.1.0](runs.md) | Thousands of drills, upgrades, the operations guide, chaos and 256 shards |
