# A new primary's first writes

## Problem

The longest checkout through a zone's loss should take 300 ms at the median and 600 at worst, with 4 shards at 60% load. **That is not met.** Two causes were removed, but no gain in the stall was shown.

All sales ran on a 32-core AMD EPYC virtual machine, four at once, unless said otherwise. The builds took turns, three times each. Its host withheld CPU in some runs, which is given in core-seconds.

## Did the fixes since 0.4.0 cost anything?

    scripts/time-stalls '' '--only frozen' '--only cut-off' '--only killed' '--only killed --rate 3600'

| Longest checkout, ms | `e48385d0` | `e95009e2` |
|---|---|---|
| Withheld | 113; 1; 305 | 2; 4; 2 |
| Cut off | 362 218 174; 432 195 207; 662 351 469 | 251 186 375; 380 297 273; 295 217 331 |
| Frozen | 540 303 202; 427 291 413; 532 463 322 | 353 316 306; 506 223 170; 490 251 239 |
| Killed | 372 375 263; 483 478 197; 597 778 512 | 480 386 213; 312 336 311; 839 517 476 |
| All 27 | 375 (174-778) | 312 (170-839) |
| Killed at 3,600 a second | Fell behind; 434 272 483; fell behind | 482 418 434; 374 611 266; 547 344 515 |

No cost shows. But 0.4.0 had only one calm run. Two zones then served 5,300 to 5,900 a second, against 4,200 to 5,700 with the fixes.

## Where the time goes

These come from `dev bench --only FAULT --cores 6 --duration 2s --trace`, in each build's one calm run. Each is the median of three losses, in ms since the command. A freeze or a kill first reads all of `/proc`, and so strikes about 60 ms later.
The backlog is the checkouts that were due before routers knew the new primaries, and had not ended. Cores and waits are of the next 150 ms.

| | `e95009e2`: cut | Frozen | Killed | Cut, on ext4 | `50ba3724`: cut | Frozen | Killed | Cut, on ext4 | Limit for a cut |
|---|---|---|---|---|---|---|---|---|---|
| Requests a second | 3,148 | 2,593 | 2,659 | 2,531 | 3,636 | 3,561 | 3,060 | 3,256 | |
| Replicas suspect | 66 | 126 | 116 | 60 | 60 | 138 | 133 | 57 | 50 |
| Elected | 80 | 140 | 132 | 85 | 85 | 173 | 150 | 107 | 53 |
| Routers send again | 138 | 185 | 228 | 154 | 140 | 233 | 216 | 165 | 69 |
| Half of the backlog has ended | 191 | 253 | 393 | 302 | 233 | 312 | 383 | 247 | |
| 90% | 301 | 308 | 452 | 485 | 314 | 398 | 484 | 403 | |
| The last | 307 | 349 | 544 | 518 | 337 | 420 | 557 | 536 | |
| **Longest checkout** | 278 | 246 | 459 | 425 | 333 | 350 | 514 | 480 | 150 |
| The two zones' cores, % busy | 93, 86 | 90, 81 | 96, 66 | 88, 57 | 94, 88 | 94, 87 | 90, 55 | 97, 81 | |
| Streams that wait for a backend | 9 | 12 | 15 | 17 | 22 | 38 | 28 | 27 | |
| For PostgreSQL or a row | 6 | 4 | 6 | 5 | 12 | 8 | 5 | 6 | |
| At the gate | 13 | 9 | 9 | 12 | 22 | 15 | 12 | 15 | |

The limit is [estimated](after-the-vote.md#the-timeline): the verdict's silence, the round trips and syncs, what came meanwhile at the spare rate, and one retry.
The nine losses in memory took 299 ms (233-581) before, and 391 (322-537) after. The later build also has other changes, to threads, queues and handovers. Its closed loop served 15 to 37% more, so its 60% was that much higher.

**The other four runs were disturbed, and the later build did far worse in its two.**

| Build | Withheld | Longest checkout in 12 losses, ms |
|---|---|---|
| `e95009e2` | 82 | 331 to 2,924 |
| `e95009e2` | 107 | 267 to 1,241 |
| `50ba3724` | 154 | 830 to 24,115. All four sales fell behind for good, at 2,800 to 3,000 a second |
| `50ba3724` | 619 | 578 to 13,983. All four fell seconds behind, at about 1,500 |

It lost more CPU, and a rate that is set before the host slows is no longer 60%. So this doesn't prove a regression, nor rule one out. Every sale passed its checks, no connection broke, and no commit got 08007.

**Why the last ones are last.** We marked each step in routers and nodes, on eight cores of a busy machine. The last ten of each of six backlogs ended 173 ms after the new primary began to serve.
Of that, 93 went to their first requests, mostly in the node's queue. Commits took 30, later statements 13, questions about levels 8, and the catalog's confirmations 8. Most bought from the hottest event.

## What changed

**Backends rehearse the node's own functions.** `EXPLAIN` runs no constraint or trigger. So a first `INSERT` still compiled and planned the check of its key, its index entry and its tag, and most of what keeps a sequence level.
A rehearsal now calls those in a read-only transaction, and waits 20 ms at most for a lock. The node's own connections also rehearse the levels and the outbox.

| CPU of a backend, ms: medians of 25, in turn | First `INSERT` | Second |
|---|---|---|
| Only `EXPLAIN`, as it was | 2.27 | 0.56 |
| And the check of a key | 1.43 | 0.51 |
| Or the index entry | 1.40 | 0.51 |
| Both | 0.94 | 0.53 |
| **Both, six times** | 0.95 | 0.48 |

That was through `psql`, so it leaves out the levels and the tag. After six rounds PostgreSQL keeps a plan for the outbox, though the gain is within the noise. A backlog takes 9 to 16 backends, so each new primary saves 12 to 20 ms of CPU.
The price is more work for each backend that is warmed, which was not timed. Our first try caught `OTHERS`, which misses a refusal, and so stopped at its first call.

**A key's share no longer comes from the ramp.** No key may take more backends than it leaves, and the ramp leaves one or two. So the hottest key got two for each statement, and younger writers overtook it.
In the scheduler's simulation, the last of its 24 waited 320 ms while younger ones got backends at once. Now none overtakes it.

## What was not kept

Variants took turns within each sale, on the busy machine, whose speed varied more than they did. Each cut struck the hottest shard's zone.

| Longest checkout, ms | Median of 6 at 2,400 a second | Later, with the rehearsals, at 2,500 |
|---|---|---|
| As it was | 230 | 192 233; 574 851; 706 690 |
| **Shares apart from the ramp** | 219 | 358 169; 393 545; 446 393 |
| And fewer strangers get a retry's place | | 239 225; 498 824; 398 351 |
| Shares apart, and a ramp of two running statements in place of backends | 173 | With fewer strangers: 295 255; 340 707; 210 557 |
| The same with four | 220 | |
| No ramp | 241 | With fewer strangers: 356 267; 446 401; 350 458 |

At 3,100 a second the ramp of two statements gave 489 against 401, in eight cuts each, of which two had fallen behind. **None of these differences is beyond the noise.** [The patch](first-writes-order.patch) has both ideas, and they deserve a calm machine.
The second comes from a trace in which ten new transactions of the hottest key went before one that had waited 91 ms, and then waited 157 more. Each failed transaction gives its place to three, and only one of those is its retry.

## What stands in the way

- **The cores.** The busier zone's are 88 to 97% busy during the backlog. In one trace a statement that needed 4.5 ms took 38, and a first round of the gate took 40 to 50 ms in another.
- **From the vote to serving** takes 45 to 65 ms, and at times over 100. On the busy machine the promotion took 15, and its checks 4. The voter's link and walreceiver then took 14, and the stream's start 14.
- **A virtual disk's syncs** add 10 to 25 ms to the vote and about 10 after it. So they are not the largest part here.
- **Kills** still cost about 180 ms more than cuts, mostly in the backlog. In four of six, the other zone's cores were at most two thirds busy, against one of six cuts. That points to the choice of heirs, and was not tested.
  The lab adds two costs. Its search for leftover processes took 37 ms of the clients' cores. And its proxy accepts a dial to a dead process, so survivors spent about 15 ms in each 100 on handshakes, partly with those.

## Wrong guesses

That the failover's own work raises the survivors' use of CPU much: in six kills they used 288 to 326 ms in each 100, and 305 two seconds later. And that the search for a commit in doubt was a large part: it was under 1 ms of the 173.

## At fixed rates, with CPU taken from both builds

To settle whether the later build falls behind sooner, `57139538` and 0.4.0 took turns three times at fixed rates. In two of the four sales, a real-time process took a fifth of each core, in bursts of 2 to 18 ms.

    scripts/time-stalls '' '--only frozen --rate 3000' '--only killed --rate 3000' '--only frozen --rate 2400' '--only killed --rate 2400'

| Longest checkout, ms | 0.4.0 | `57139538` |
|---|---|---|
| The host withheld, core-seconds | 71; 7; 2 | 28; 1; 2 |
| 3,000 a second, 18 losses | 371 (253-1,630) | 326 (251-960) |
| Of those, the 12 of the calm runs | 353 (253-668) | 312 (251-409) |
| The zone returns, 18 times | 253 (122-640) | 270 (127-741) |
| 2,400 with a fifth taken, the calm runs' 12 losses | 715 (541-1,231) | 674 (447-877) |
| The same in the first run | Fell behind, by 17 s | Fell behind, by 23 s |

**Neither a regression nor a clear gain shows.** When both fell behind, the later build's longest wait was longer, though less was withheld from it. Serving the recent first does that.
This CPU was not taken by a host, so it did not try the handover for withheld CPU.
