# After the vote: do it ahead, and fetch nothing twice

## Problem

Once [a lost zone is known in 60 ms](zone-verdict.md), the rest of the outage takes as long again, and the backlog as long as both. On [a fleet](fleet-time.md) the time from the vote to serving was 169 ms, most of it the voter's.
We marked each phase in every process, profiled the surviving cores by the 50 ms, and traced each sync.

## The timeline

Four shards, two cores for each zone, 1 ms between zones, data in memory, and 2,000 requests a second through the door. The cores were shared with their host, which withheld up to 3% of them.
Each figure is the middle one of six runs' medians, in ms since the cut. "Before" has the first three changes below, and "now" has all.

| | Before | Now | Floor | How that was counted |
|---|---|---|---|---|
| Both replicas suspect | 61 | 60 | 50 | The verdict's silence |
| Elected | 73 | 73 | 53 | A round trip, and four syncs |
| PostgreSQL is promoted | 84 | 84 | 60 | It copies a segment, with 16 syncs |
| The voter has a walreceiver, and a link | 103 | 98 | 63 | A new process |
| The stream begins | 114 | 112 | 66 | Three round trips |
| The winner serves | 122 | 114 | 68 | One more, and a sync |
| Routers send again | 126 | 120 | 69 | |
| Longest checkout that needed one try | 249 | 220 | 110 | The outage, and what came during it at the spare rate |
| **Longest checkout, of 36 cuts** | **291 (148-624)** | **272 (178-572)** | 150 | And one retry |

The floors are estimates. The outage was shorter in all six runs, by 4 to 22 ms. The stall's gain is inside the noise. In the same runs 108 returns of the zone stalled for 144 ms (67 to 366), and 36 switchovers of every shard for 204 (116 to 469, and six over 250).
These runs hide what the changes save on real disks and links, which is 16 MB written, up to 16 MB fetched, and four syncs. That was not timed.

## What changed

| Found | Change |
|---|---|
| A winner began a restartpoint, which took 12 ms or seconds | Replicas [begin it ahead](promotions.md#beginning-it-ahead) |
| It waited 50 ms from its election for leases to end | [Each lease is a grant](../bugs/fenced-writer-reads-stale-rows.md), which counts from its probe |
| It opened a backend for the gate, and another to list indexes while commits waited | A replica of a busy shard keeps the first, and has made the list |
| The voter dialled, and only then got its walreceiver | It does both at once |
| Its walreceiver filled a segment with zeros, synced that four times, and fetched again all the WAL before the fork | A replica of a busy shard keeps a blank segment. It copies its own WAL there, and the stream starts at the fork's page |
| A voter that was behind fetched its last segment again first | That stream starts at its last page too |
| The backlog's page images started the pacer, with a new backend. The operator's advice took 35 ms of a connection | Both wait until the backlog should be over |
| A promotion was killed after 3 s, though it was nearly done | One that has made its segment [gets 3 s more](../bugs/switchover-once-stalled-eight-seconds.md) |

They were not timed one by one. A busy shard now costs each replica one idle backend and 16 MB of disk, until it has been quiet for a minute.

**Proof** that a stream may start late. A walreceiver writes each message where that says, so all that matters is that the file has the log before that page, durably.

- On the old timeline, the seat has settled on that file, in this task and this run of PostgreSQL. It also checks that the page's header is there.
- On the new one, the seat's log ends exactly at the fork, and is a prefix of the winner's (rule 7). So its bytes are those with which the winner began its own segment. The file is synced before it gets its name, and the name before the stream is asked for.
- A crash before the first new record leaves a timeline with none, as a crash amid the old way's stream did. The next start removes it. Nothing remembers that the file was made beyond the task.

In any other case the stream starts with the segment, as before. The primary needs nothing new, so this works beside release 0.3.1.

## What lost

**A retry keeps its place** ([patch](promotions-keep-place.patch), for 39f8e38a). The longest checkout is mostly a retry, after 40001 or a seat that was taken. [The first try at this](stalls.md#a-new-primarys-first-writes) went by connection,
but a pool gives a retry another one. So here a write that doesn't commit leaves its age to the next of the same pool, key and statement. In the runs above it gave 271 ms (121 to 514), against 272.
Retries after 40001 took no less time. A door spreads sessions over two routers, so half of them come to one that knows nothing, and a session that has moved has lost its key. Nor did it show that the queue for a backend is where they wait.

**Serving classes by age alone,** with no delay for those that have turned slow, showed no gain in 12 cuts, on cores that were too disturbed to show a small one.

**[Replay](replay.md) was not timed again.** It can't be made safe, since it hides that locks were lost. It would also spare neither a buyer whose seat is taken nor one whose counter has moved.

## What stands in the way

**The backlog is CPU.** In a profile of six cuts the survivors used 3.1 to 3.3 cores during the backlog, and 2.9 a second later, of about 3.4 that their host left them. All of a failover's own work in its first 250 ms was about 150 ms of CPU. Roughly,
new processes took 50, first writes on warm backends 50, TLS 11, and the takeover of sessions 10. A new primary's first checkouts are slow because each of their steps takes 3 to 8 ms, and they end in clumps, as they would in waiting for a core.

**Near the limit, it is one row.** At 3,200 a second, with 2 to 7% withheld, the same cores were at about what two zones serve. In the two calmest runs, 48 cuts stalled for 367 to 1,241 ms, with a median near 600. In four others the sale fell seconds behind.
Nearly every slowest checkout there bought from the hottest counter. Each buyer holds that row for a trip to its client and back, so [on full cores](stalls.md#what-drains-a-backlog) it sells hardly faster than they come. A worst case of 1 s at 85% is therefore not shown.

**On a real disk, it is syncs.** A failover makes 27 in a row, or about 23 with a blank segment: 4 for the vote, 16 inside PostgreSQL's promotion, and the rest on the voter.

Not built: to acknowledge before the voter's PostgreSQL follows. The change to its own walreceiver would then stop acknowledgements for as long, in the middle of the backlog, unless the node also played the walsender.

## Wrong guesses

That a failover's own work is what fills the cores, and that a retry's place in the queue is what makes it long. And that 3,200 a second was 60% of the measuring machine, which spoiled one set of runs.
