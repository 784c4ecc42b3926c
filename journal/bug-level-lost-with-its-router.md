# A serial can fall long after its router is lost

**How it shows.** A client stores 300 rows under one key, and gets up to 898. Its router is killed at once, and nobody else draws. Eight seconds later, another router's client gets 2 on another shard.
The manual allows that for about a second. No value is given twice.

**Cause.** Only the router that carried a draw knows that its [level](sequences-keep-level.md) must be spread, and it waits up to 0.4 s to post it. Any router's next round for that sequence
finds the level, since each shard answers with its own. But a router has rounds only after its own clients' draws. So the second in which values may fall begins at the next draw, however late that is.
A sequence that other routers keep using is not affected.

| Cure | Trouble |
|---|---|
| Spread the level before the client is answered | Every insert would wait for other shards |
| Routers keep asking about every sequence | An idle cluster would never be silent |
| A primary names in its status the sequences that it has drawn from, and that no round has since asked about | The most promising, and not built. When a zone's loss delays the rounds, every primary would tell every router at once, so it needs pacing |

**Test.** `TestALevelOutlivesItsRouter` is expected to fail.
