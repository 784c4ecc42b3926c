# A thread that waits for a core

## Problem

An independent client with skewed keys got 0.68 times the peer's rate from one shard of 0.4.0, and 1.0 times from 0.3.1. A fifth of the servers' cores stood idle meanwhile.

A process starts with one thread, since [a spare one costs a third of its CPU](cost.md). `cpu.FitThreads` added a second when the first used 85% of a core. Before `fb98c3e9` that was 60%.
But Linux often queues a thread behind the process that it has just woken, and every request of the shard then waits with it. Such a thread never rests, and never reaches 85%.

| One shard on 4 cores, an ORM's checkouts; two windows | Requests a second | The primary's node runs | Its threads wait for a core | Cores busy |
|---|---|---|---|---|
| On one thread | 7,700; 7,200 | 47% | 57%, with the runtime's monitor | 79% |
| On two | 9,700; 8,700 | 54% | | 88% |

The limit is the rate over the cores' busy share: about 9,400 for the first row, and 10,500 for the second.

Going back to 60% would not do. With that client, four of eleven builds from before `fb98c3e9` stuck too, at 8,400 to 8,700 in place of 10,300 to 11,200. All ten from after it did.

## Options

One sale took the rules in turn, for 1.5 s each, on a quiet 32-core AMD EPYC virtual machine. Cells are thousands of transactions a second: the median and range of six windows, from three sales.
The second and third rules hardly differ on these cores, so their distance shows the noise. Every sale passed its checks.

| On 6 cores, 256 clients | CPU used alone | **Kept:** a second thread once running and waiting pass 92% | The same, unless the cores are 95% busy | Any number, by the same rule | Always two, above a quarter of a core |
|---|---|---|---|---|---|
| One shard, an ORM's checkouts, to routers | 13.0 (11.8-14.6) | 13.1 (12.2-15.6) | 14.2 (13.2-14.5) | 14.2 (13.4-15.9) | 13.2 (12.0-14.6) |
| Through a door | 11.4 (10.6-14.6) | 12.0 (10.3-12.8) | 12.7 (11.3-13.2) | 12.6 (11.5-13.7) | 11.8 (10.7-12.4) |
| Browsing, to routers | 30.5 (27.6-31.3) | 31.8 (29.2-36.2) | 31.3 (29.2-36.2) | 30.8 (29.7-33.9) | 30.0 (27.4-32.8) |
| Through a door | 24.9 (21.2-29.2) | 24.9 (22.7-27.8) | 24.7 (21.7-25.6) | 24.9 (21.4-26.0) | 22.7 (21.8-23.5) |
| Four shards, to routers | 12.2 (11.4-13.7) | 13.2 (11.8-14.0) | 13.1 (10.9-14.8) | 12.9 (12.0-13.9) | 13.5 (12.0-14.1) |
| Through a door | 10.1 (8.4-11.1) | 11.3 (9.3-11.5) | 11.0 (9.1-11.3) | 10.0 (8.8-11.9) | 10.2 (9.9-11.0) |
| A router's µs for each, with one ORM shard and a door | 82-96 | 92-99 | 91-98 | 88-100 | 102-118 |
| With four shards and a door | 85-93 | 81-92 | 86-95 | 90-99 | 91-101 |

The trap takes a process at about half a core. In the first row the node had two threads by its CPU alone, so nothing changed there.

- **Routers don't pay much.** They gained a thread in about half of the windows, and then took up to a tenth more CPU. Thirty routers beside 16 shards gained none, since each ran for under a quarter of a core.
- **A rule for any number** took the node to five threads, and a tenth more CPU, for no steady gain. Threads that look for work wait for cores too, so each one added argues for the next.
- **Always two** cost routers a fifth more CPU while browsing.
- **A test of the cores' spare time** changed nothing, and would deny a starved door its second thread.

Earlier tries that gained nothing, against 8,200 to 8,800 with the independent client: more threads for routers alone, four times the node's slots, a wider flow, and time slices of 0.1 ms.

## Cost

A process that uses a quarter of a core reads one small file for each thread, five times a second. A kernel that keeps no `schedstat` leaves the old rule.

## Result

    taskset -c 0-9 scripts/time-door BINARY 1 3 6 --style orm --headliners 30 --clients 256 --connections 256 --duration 6s

Three builds ran side by side on the quiet machine, and changed cores in each of three runs. Each run has two sales of each kind. `ae5fffdc` has other changes too. The host withheld much CPU from the first run.

| One shard, requests a second | 0.3.1 | 0.4.0 | `ae5fffdc` |
|---|---|---|---|
| On 6 cores, through a door | 9,475; 10,194; 10,234; 9,977 | 8,616; 8,742; 8,825; 8,435 | 9,275; 9,365; 9,653; 9,596 |
| In the first run | 5,760; 9,199 | 6,132; 6,962 | 6,713; 8,622 |
| Straight to routers | 11,207; 11,305; 11,634; 11,325 | 10,666; 11,061; 11,738; 10,977 | 10,433; 10,580; 10,884; 9,966 |
| In the first run | 11,612; 8,359 | 11,351; 8,116 | 10,758; 7,779 |
| `time-sale` on 4 cores, with the first run first | 5,628; 8,100; 8,882 | 5,582; 8,493; 9,613 | 5,659; 8,781; 8,463 |
| An ORM's transactions to routers on 4 cores, on a busy machine | | 6,900; 6,100 | 8,100; 7,700 |

Where 0.4.0 is trapped, as in the first and last rows, the gain is a tenth to a fifth. **The target is not shown to be met.** Through a door, this build serves 0.95 times what 0.3.1 does, and 0.4.0 served 0.87.
Neither the independent client nor a recent PgBouncer was at hand, so nothing was timed beside the peer.

**Straight to routers on 6 cores, it served 6% less than 0.4.0, and the cause is not known.** The node had two threads there anyway. Switching the rule within one sale showed no loss,
but that table's noise is as large. The suspects are routers' second threads, their [calm monitor](door-weight.md#options), and the other changes since 0.4.0.

## Again, on a calm machine

The loss straight to routers did not repeat. `57139538` and 0.4.0 took turns three times, with sales of 8 s.

| Requests a second | 0.4.0 | `57139538` |
|---|---|---|
| Straight to routers | 10,925; 12,449; 12,550 | 11,904; 12,222; 12,852 |
| Through the door | 8,573; 9,160; 10,885 | 9,549; 10,204; 11,040 |
| With the door's weight | 8,888; 9,637; 9,576 | 10,498; 10,641; 11,866 |
