# A pipeline on all its shards at once

## Problem

A driver's batch took a round trip at each change of shard. With keys in no order that is nearly one for each statement, where PostgreSQL takes one for all.
Sending each shard its statements at once would change four things that its manual promises: which error comes, the order of locks, the order of serials, and that a later statement sees all that an earlier one saw.

| Option | Verdict |
|---|---|
| Sort by shard, and take the shards in turn | An application that locks in the order of its keys, as the manual advises, would deadlock with one that sends no batch |
| Join the inserts into one statement | It helps only inserts, needs a plan for each length, and lets a row refer to a later one |
| Send at once, and merge the errors | It leaves the locks and the snapshots out of order |
| **Try at once, prove the outcome, and otherwise undo it and run in series** | Chosen. Errors, waits, stale catalogs and moved rows all take the usual path, so none has new code |

## Writes

A write may overlap if it is a `plan.NamedRows`. That lists the effects that it may have, so any new one keeps it in series.

**Proof.** Say that each statement succeeds, and changes as many rows as it names. An insert then holds its rows' places in every unique index, and its parents' keys. An update or delete holds the one row that its unique key can match.
None has read another row, and none on one shard bears on another's. So nobody can have changed what any of them depended on, up to the moment when the last one ended. Had all run one after another at that moment, each would have done the same.

That fails for an update that matched nothing, or whose key is not unique: another row may have come to match, by a commit that an earlier statement saw on its shard. It fails too for a row that `DO NOTHING` skipped, which is not locked.

**Locks.** They are taken out of order, but under a `lock_timeout` of 5 ms. So a cycle that the order would have prevented ends before anyone looks for it, and it is the batch that gives way. It waits for a backend no longer than other requests that are out of order.
The price is that a statement which asks for `lock_timeout` sees that value, and that `NOWAIT` can meet a lock for a moment that PostgreSQL would have taken later, or never.

**Undoing.** A participant that the try opened is dropped. The others have a savepoint. A transaction with over 64 such tries overflows PostgreSQL's cache of subtransactions, as one with as many savepoints does. That was not timed.

**Serials** are drawn beforehand, as for a multi-row `INSERT`, and the statement gets each as a parameter. It is planned again in that form, and must then draw nothing. **`now()`** stays in series until a second shard has needed it, which takes two statements.

## Reads

Queries that are all of their transaction run as one [trial](brief-holds.md#a-trial-under-holds) of rule 20. A reply hold begins before a request's first step, and the standing follows its last, so the [proof](reply-holds.md) covers all the snapshots between.
Each shard's statements run in their order, and no commit that one of them saw follows from a commit that another missed. So the commits can be placed between the statements as one PostgreSQL might have had them.

Holds delay writers' answers, so only reads by a unique key get them, and 250 at most on a shard. Others overlap only while their shards are quiet.

## Figures

    go test ./internal/router -run - -bench Pipelines -benchtime 15x

One client sends batches of 100 statements to four shards, with 1 ms between zones, on 8 cores and with data in memory. The builds ran alternately, three times. Each figure is a mean that includes the first batch.

| ms for a batch | In series | Overlapped | Stock PostgreSQL, with no standby |
|---|---|---|---|
| Inserts | 92; 94; 96 | 16; 15; 15 | 1.1 to 1.5 |
| Updates | 92; 94; 95 | 16; 15; 15 | 1.7 to 1.9 |
| Inserts with two serials and `now()` | 158; 156; 161 | 50; 46; 54 | 1.2 to 1.5 |
| Reads | 174; 169; 180 | 17; 17; 17 | 0.7 to 1.0 |

**The target of 1.5 times the peer is missed.** A synchronous standby would add one round trip to the last column's writes. Ours take one round, and then a commit in two phases, whose prepare, decision and end each pass a gate.
Each serial takes up to three rounds more.

## Still in series

Reads in a block, or among writes. Simple queries of several statements. Statements with named portals. Any transaction with one snapshot. Inserts with serials into several tables in turn, or with `uuidv7()`.
A batch of which any statement matches no row pays for the try and then for the series.
