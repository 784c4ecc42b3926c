# Moves in the change stream

A step deletes rows on one shard and inserts them on another. Each stream stays a true log of its shard, but streams aren't ordered against each other.
So a consumer with one copy could apply the insert first, and then lose the row to the delete.

## The tenure of a line

A step inserts a row in `zoneproof.tenures` before it touches any other, so the decoder meets it in the WAL. The hard part is a decoder that resumes.

| Option | Verdict |
|---|---|
| Read the table, by each row's LSN | Wrong. That is from before the commit, and other transactions commit in between. |
| Number steps with the tables' definitions | It would make each step take DDL's lock. |
| Keep the tenure in each block's tip | Chosen. It takes the high half of the count of definitions, so no stored byte changes until a shard's first step. |

## A line for each step

We first meant to mark only the moved rows. But a row can be deleted on the source, its empty slice moved, and the row inserted again on the target. No line would then say that the two streams need ordering.
So each step begins with a `move` line. For the same reason each answer has the shard's tenure: a consumer that resumes after a step, on a quiet shard, would see no line that says so.

## Snapshots

A source's snapshot may be from before a step, and its target's from after. Starting all snapshots again would need a way to pause moves, or it might never end.
Instead a snapshot lists the last step from each shard that has given it rows, and waits for those as a stream would.

That alone is too weak. Let a row go from A to B to C, and let B's snapshot follow both steps. B has then passed the second step, while A may not have reached the first.
So a shard has *passed* tenure `t` only once each step `s` in its snapshot's list has a source that has passed `min(s, t - 1)`. The row reached that shard by a step no later than either.

**Nothing waits for ever.** Take the lowest step `s` that anyone waits for. A waiting stream has reached `s - 1` at least, and a waiting snapshot `s`. The step's source is not waiting at `s`, since a shard has one step for each tenure.
So it has reached `s`, or is free to. Every other shard is needed only up to `s - 1`.

A stream that starts at its oldest change, in tenure `t`, [waits for every other shard](../bugs/oldest-change-disorders-moved-rows.md) to reach `t` or its own present tenure. It has reached `t` itself, as a waiting snapshot has.

Each piece's position is noted before other shards may pass it, so a saved state never has a target ahead of its source. `TestEachRowsLinesComeInOrderWheneverTheSnapshotsWereTaken` tries 1,000 histories.
On three shards, six commands were started during about 220 steps and six failovers, and four of them were stopped or killed every few seconds. Each one's copy came to equal the table.

## The size of the log

At 50,000 rows a second and 300 bytes a line, a move would fill the default 8 GiB in ten minutes.

| Option | Verdict |
|---|---|
| Pace moves by the consumers that are connected | One that is being deployed would lose its place, and one that is stuck would stop the move. |
| Pace moves so that the log keeps its 24 hours | Half of a 47 GB shard would take days. |
| Leave moved lines out of the limit | Chosen. Whoever would have kept a place without the move keeps it. It costs disk until the lines age out, so steps wait when that is short. |
