# The fleet, after the work on starved machines and overload

**The questions that only many machines can answer.** At 300,000 requests a second on 256 shards, is the longest checkout through a zone's loss now under 2 s? [It was 12.8 s](fleet-256.md).
How long do single attempts wait, and what is the highest rate that holds? The causes then were hosts that withheld CPU unevenly, and pools that a few slow shards of 256 filled. One machine has neither.

Fleets differ more than builds do, so 0.4.0 sells on the same machines. Eight small machines rehearse the scripts first.

**The 244 machines could not be started,** and the attempt cost 95 core-hours. So this is a quarter of that fleet, for 180 more, and **the question of 256 shards is still open.**

## Method

64 shards ran on 36 machines for nodes, 15 for routers and 10 for applications, each with 8 cores, by [the last fleet's method](fleet-256.md#method). The hosts withheld 9 to 14% of the nodes' CPU.
Each sale had fresh data, and lasted 56 s, with `--events 5120 --headliners 160 --connections 768`. Zone a's processes were stopped from 12 to 20 s, and zone b's from 38 to 46 s. The builds took turns.
**All ten sales passed every check,** and no commit was in doubt. 75,000 a second is a quarter of the target's rate.

| Requests a second | Build | Checkouts: median; p99, ms | Longest before a fault, s | In each loss | After each return | Longest attempt | Given up |
|---|---|---|---|---|---|---|---|
| 75,000 | 0dd4ac73 | 69; 302 | 0.8 | 1.8; 1.5 | 1.0; 1.0 | 2.2 | 0 |
| | 0.4.0 | 56; 244 | 0.4 | 2.1; 1.0 | 0.5; 0.7 | 1.7 | 0 |
| | 0dd4ac73 | 51; 188 | 0.4 | 0.5; 1.2 | 0.5; 0.6 | 1.2 | 0 |
| | 0.4.0 | 58; 244 | 0.6 | 0.8; 1.1 | 0.4; 0.5 | 1.4 | 0 |
| 120,000 | 0dd4ac73 | 86; 1,159 | 0.7 | 8.1; 2.7 | 5.3; 9.1 | 6.6 | 0 |
| | 0.4.0 | 86; 819 | 2.4 | 2.8; 5.1 | 0.9; 1.9 | 3.4 | 0 |
| | 50ba3724, with the 4 s below | 94; 1,210 | 1.8 | 1.3; 13.0 | 1.4; 8.8 | 8.9 | 0 |
| | 0.4.0 | 86; 1,787 | 4.9 | 3.9; 17.9 | 1.1; 14.1 | 14.0 | 2 |
| | 50ba3724, with the 4 s below | 90; 1,210 | 0.7 | 1.9; 21.0 | 0.6; 16.3 | 12.1 | 164 |

**No gain in the stall shows.** Which machines were starved at the moment of a loss mattered more than the build. An attempt is a whole transaction, so one over 10 s need not break the promise.
But in the last sale **six statements went unanswered for 10 s.** That was not traced: they may have waited for a row, which is not bounded.

With no fault, pools of 1,536 and a rate that rose to 240,000, 0dd4ac73 kept its longest checkout under 1 s up to 150,000, and served 213,000 at most.

## Where the time goes

These are 0dd4ac73's four losses at 75,000.

| **Phases,** in ms since the zone froze | Half | 90% | Last | The limit |
|---|---|---|---|---|
| The door has left the zone | 70-77 | 75-99 | 75-99 | 55: the silence, and a round trip |
| Elected, of 19 to 25 shards | 88-104 | 97-178 | 103-212 | 60 |
| The winner serves | 164-250 | 217-398 | 244-632 | 90: a promotion, and four round trips |
| Each router knows | 166-252 | 230-403 | 252-650 | 95 |
| The longest checkout | | | 521-1,789 | 145, with a whole checkout again |

| **Surviving machines** in the first 2 s, % of their cores | Computing | In the kernel | Withheld | Waiting for a disk | Idle |
|---|---|---|---|---|---|
| Nodes' | 23-26 | 27-29 | 7-14 | 5-6 | 25-34 |
| Routers', in the first sale | 17-18 | 22-23 | 8-14 | 0 | 46-52 |
| Applications', likewise | 9 | 21 | 10-13 | 0 | 57-60 |

| **How many requests were waiting,** in the first sale | Before the first loss | Its first 2 s | At 120,000, from 2 s after a loss |
|---|---|---|---|
| Sent by a router and unanswered | 1,147 | 2,673 | 5,217 |
| Between router and node | 53% | 44% | 32% |
| At the gate | 29% | 30% | 25% |
| For a backend | 1% | 10% | 29% |
| Gathering with other reads | 8% | 10% | 7% |
| In PostgreSQL | 5% | 5% | 5% |

| **Why the last were last** | |
|---|---|
| 1.8 and 1.5 s at 75,000 | A slower machine. Each winner's had 35% withheld, and was 12 to 15% idle. The checkout's second attempt took about 1 s |
| 8.1 s at 120,000 | More work, and our own queue. One machine came to lead four shards, and was 96% busy with little withheld. One of them handed over after 3.6 s. For two the partner, 70 to 80% busy, "would be no quicker" |
| 13 and 21 s | One to three shards that stayed behind until the zone returned. Their primaries' machines were 5 to 11% idle, with up to 32% withheld. One handed over after 7 s, and back after 7 more, when its heir had fallen behind too |

## What was found

**Setting the oldest aside after 2 s lengthened the stall.** At 120,000 a loss's backlog reached 2 to 3 s. [The node then served the recent first](past-capacity.md), so the oldest waited 6 s for a 40001, and 2 s more in their retry.
While a backlog can still drain, its longest wait is least if all keep their order. A queue must now have lasted 4 s. That rests on the argument: the two later sales had no backlog of that size, but only shorter and much longer ones.

## What stands in the way

- At 75,000, a checkout with no fault already takes up to 0.4 to 0.8 s, and over half of all waiting is crossings of these hosts. A stall is the outage and one or two such attempts.
- At 120,000, two zones have room on average, with a quarter of their cores idle, but not on the machine that wins three or four elections. Each shard chooses between two seats by itself, and a primary needs 1 to 2 cores more than a replica.
  Moving the lead helps only where the one partner has that room.
- **Wrong guess:** that the pools would fill, so that [their new shares](pools.md) would show. While one machine was behind, the median request still took 26 ms. In the two worst sales, routers and nodes refused 33,000 and 93,000 attempts, and 0.4.0's 131,000 in its worst.
