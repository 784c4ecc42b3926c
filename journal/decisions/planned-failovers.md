# Planned failovers: hold once, and don't wait for a shutdown

## Problem

Under load a planned failover stalled checkouts for 240 to 490 ms on separate machines, against a target of 250. We logged each hold, checkpoint and
opening of a backend, and merged the three nodes' logs with the sale's history.

The figures are from 3 shards on 10 cores at 4,500 requests a second, with 1 ms between zones. The hottest shard failed over every 2 s.
Other work shared the machine's disk, and the same build's median varied by a third between runs.

| Step | ms | Change |
|---|---|---|
| A trial hold | 32, or all 80 on a fuller machine | The primary watches the open transactions end, and holds nobody |
| Up to three checkpoints | 30 to 115 each | One, which only shortens the old primary's replay |
| The real hold, until open transactions had passed the gate | 18 to 46 | The gate doesn't wait for a crowd during a hold |
| From then until the handover began | 10 to 15 | The gate slept through the end of its epoch, waiting for a crowd. It now wakes |
| PostgreSQL's shutdown | 45 to 55 | It is killed once the successor has its WAL |
| The election | 10 to 25 | None |
| The promotion | 12 to 27 | None |
| A replica streams the new timeline, and the first round passes | 20 to 35 | None |

## Options

One sale, in which the variants took turns five times. The gate was unchanged.

| | Longest checkout, median, ms | Range |
|---|---|---|
| As it was | 333 | 287 to 402 |
| No trial hold | 311 | 269 to 417 |
| **And a kill at once** | 257 | 183 to 353 |
| And no quick growth of the pool for waiting streams | 227 | 213 to 295 |

Then the old build and the finished one, in three pairs of sales with eight failovers each:

| | Medians of the sales, ms | Median of all | Over 250 ms | Worst | Rewinds |
|---|---|---|---|---|---|
| Before | 241, 183, 220 | 210 | 5 of 24 | 377 | 0 |
| **After** | 195, 146, 138 | 164 | 1 of 24 | 306 | 0 |

The price is that the old primary starts from a crash. It is a replica again after about 270 ms, where it took 200.

The kill comes without a request to shut down. Otherwise it could fall just as the last checkpoint is written, which costs a rewind.
After a postponed try a vacuum may be writing, so that case keeps the request, and kills 20 ms later.

## The steps

The primary holds new transactions, and gives open ones and prepared parts a moment to end. If one stays open, it lifts the hold and tries again, for up to 10 s.
For a switchover or a drill, later holds last as long as the open transactions were seen to need, up to 2 s. A transaction that holds another shard is let in until the older ones have ended.
Before the first hold it watches the open transactions, without delaying any. If they end soon, it cancels vacuums. It [takes no checkpoint](promotions.md#beginning-it-ahead).

Nothing is then left to write, so PostgreSQL is killed as soon as the successor has its WAL, and replays that WAL as a replica. After a later try it first gets a moment to shut down,
since a vacuum may be running. Either way a rewind is needed only if PostgreSQL writes just as it is killed.

## Wrong guesses

**That growing pools make a cold start fall behind.** Eight shards on five cores at 4,000 requests a second had fallen seconds behind in 11 of 12 runs.
Later it did so in one of six. The cores are 92 to 96% busy at that rate, so a little interference decides it. The p99 of each run, in ms:

| Pools grow | Runs |
|---|---|
| **As they do** | 212, 1,338, 109, 67, 62, 65 |
| Never past four busy backends | 79, 60 |
| Hardly at all while the cores are over 92% busy | 73, 70, 64, taking turns with the last three above |

In one sale of 50 events on the same cores, a cluster that had just served a sale fell as far behind as a cold one. At 3,300 a second, the longest checkouts in three rounds were:

| Pools grow | ms |
|---|---|
| **As they do** | 1,030, 2,722, 1,805 |
| Without the rule for distant clients | 1,278, 2,802, 500 |
| By one backend at a time | 1,235, 2,699, 1,013 |
| Never past six busy backends | 2,090, 2,840, 2,682 |

Nearly all of the statements' time there was spent waiting for the events' rows. No rule was clearly better, so none changed. These runs are too few to clear growth of all blame.

## What is left

- On six cores that were 80% busy, a new primary opened about 50 backends in half a second. The rule for distant clients fired for near ones, since
  a busy machine also makes backends wait for their clients. Checkouts stalled for 540 to 980 ms there, in each of the variants tried.
- On that machine open transactions took 55 ms or more to end. Past 80 ms the hold is lifted and repeated, and the next try is the slower kind.
- A successor's warm backends have not prepared the statements that write.
