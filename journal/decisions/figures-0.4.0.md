# The runs behind release 0.4.0's figures

[The release's own](#the-release) come last, with [each target](#what-stops-each-target-of-cost).

## What the first fixes cost the sale

**The question.** The long lease, the new rule for rewinds, the analysis after a failover and drawing again all lie on a failover's path. None was meant to change the stall. Did they?

    scripts/time-stalls '--rate 2800' '--only frozen' '--only cut-off' '--only killed'

The builds ran alternately at one fixed rate, three times each, on an idle 32-core AMD EPYC virtual machine. These are the longest checkouts in ms, for zones a, b and c. Semicolons divide the runs, in their order.
No connection broke, and no commit got 08007.

| Build | Zone | Losses | Returns |
|---|---|---|---|
| `af828e4` | Frozen | 731 584 773; 771 390 567; 658 327 323 | 310 351 309; 361 257 208; 356 183 164 |
| `af828e4` | Cut off | 797 426 420; 620 395 469; 473 413 685 | 488 279 203; 210 179 206; 211 126 221 |
| `af828e4` | Killed | 697 497 523; 696 381 496; 518 700 516 | 844 824 478; 464 523 330; 252 567 130 |
| `34b11b3` | Frozen | 584 710 721; 564 439 446; 548 690 369 | 295 661 251; 338 141 181; 285 254 194 |
| `34b11b3` | Cut off | 906 717 633; 542 348 399; 588 426 319 | 329 256 155; 321 237 170; 269 229 166 |
| `34b11b3` | Killed | 740 1466 931; 306 298 853; 317 663 383 | 324 1128 660; 328 270 352; 892 313 263 |

| Median and range of 27 | `af828e4` | `34b11b3` |
|---|---|---|
| Losses | 518 (323-797) | 564 (298-1,466) |
| Returns | 279 (126-844) | 270 (141-1,128) |

The medians differ by less than the runs do. The new build's worst cases are worse: four of its five longest stalls came in its first run, in which checkouts also took up to 553 ms between faults.
That run was not traced, so whether the machine or the build caused it is unknown. The target of 300 ms, and 600 at worst, is missed by both.

## With the shared verdict and the prepared promotion

The same command, and the same way of taking turns. Each build ran its own sale, so the new one's global index is asynchronous. No connection broke, and no commit got 08007.

| Build | Zone | Losses | Returns |
|---|---|---|---|
| `af828e4` | Frozen | 810 597 397; 569 558 486; 817 350 407 | 308 300 194; 275 161 203; 355 226 206 |
| `af828e4` | Cut off | 665 580 554; 476 682 418; 630 659 545 | 246 219 256; 157 152 202; 176 226 157 |
| `af828e4` | Killed | 680 316 575; 559 498 765; 602 485 617 | 363 221 241; 407 250 376; 408 859 348 |
| `1d4984f` | Frozen | 558 192 307; 327 289 469; 435 202 372 | 537 162 138; 203 164 161; 230 127 112 |
| `1d4984f` | Cut off | 477 254 383; 424 195 350; 472 248 183 | 363 165 274; 129 103 219; 183 184 114 |
| `1d4984f` | Killed | 563 271 474; 235 494 315; 504 298 309 | 291 294 545; 324 350 172; 238 265 180 |

| Median and range of 27 | `af828e4` | `1d4984f` | Target |
|---|---|---|---|
| Losses | 569 (316-817) | 327 (183-563) | 300: missed. At worst 600: met |
| Returns | 241 (152-859) | 184 (103-545) | At worst 350: missed, three times |

The whole run's CPU, with the clients', was 724 s against 718. So a request costs what it did. The first loss of each sale, that of zone a, is the slowest: 472 ms at the median, against 254 and 350.

## At 60% of what each build serves

    scripts/time-stalls '' '--only frozen' '--only cut-off' '--only killed'

This is the load that the targets are set for. The new build serves more, and so was offered more. No connection broke, and no commit got 08007.

| Median and range | `af828e4` | `fd38146` | Target |
|---|---|---|---|
| What two zones serve, a second; 9 sales | 4,416 (3,735-5,525) | 6,051 (4,741-6,328) | |
| Losses, ms; 27 | 629 (415-1,105) | 507 (271-903) | 300, at worst 600: both missed |
| Returns; 27 | 293 (187-837) | 251 (120-694) | At worst 350: missed |

The machine grew quicker during the series. In its last round, the quietest for both, the rates were 5,504 and 6,164. So 1.1 times is surer than 1.4.
The stall follows the load: the same build took 327 ms at 2,800 a second, and 507 at about 3,600. What is left is the backlog, which [a retry's place](after-the-vote.md) and [held reads](zone-verdict.md) did not shorten.

## With the backlog's changes merged

The same command, on the same kind of machine. The builds ran alternately, three times each. No connection broke, and no commit got 08007.

| Longest checkout, ms | `af828e4` | `9f8af2b` |
|---|---|---|
| Two zones served, a second | 4,714 (3,617-5,582) | 5,250 (4,745-7,983) |
| Frozen | 795 1,113 434; 841 483 501; 970 1,915 4,178 | 264 265 562; 593 386 467; 346 471 339 |
| Cut off | 1,025 948 800; 728 615 408; 658 594 967 | 287 252 287; 311 355 361; 507 167 395 |
| Killed | 936 745 462; 729 602 1,071; 798 3,875 8,795 | 372 1,092 1,035; 349 391 848; 471 751 336 |
| All 27 losses | 798 (408-8,795) | 372 (167-1,092) |
| 27 returns | 442 (156-9,622) | 239 (126-1,109) |

**The old build's first and third runs were unlucky:** the host withheld 4 and 5% of their CPU, and under 0.5% from any other. So its second run is the fair one, with a median of 615 and 1,071 at worst.
The new build's two worst losses came in the sale that was offered most, which also stalled for 0.9 and 1.3 s between its faults.

## The release

Builds ran alternately, three times each, on an idle 32-core AMD EPYC virtual machine, with four clusters side by side. Each section names its commit. Semicolons divide the runs, in their order.

**What is worse than in `af828e4`.** With `time-sale`, one shard served 0.88 times as much, with ranges that overlap, and the median checkout of 1 and 4 full shards took a fifth longer. With their best numbers of clients, 16 shards served 0.93 times as much.
With 16 shards the worst loss and the worst return were longer, at a fifth more load. **The first working version serves twice as much on 16 shards** as either release, and 1.1 times as much on 4. It has no change stream, and keeps fewer promises.

### Losses with 4 shards

    scripts/time-stalls '' '--only frozen' '--only cut-off' '--only killed' '--only switched --faults 6'

Each build ran its own sale. The host withheld at most 2.2 core-seconds of a run's 1,250. No connection broke, and no commit got 08007.

| Longest checkout, ms | `af828e4` | `b2c9046` |
|---|---|---|
| Two zones served, a second; 12 sales | 4,336 (3,833-5,082) | 5,280 (4,541-6,172) |
| Frozen | 886 421 725; 800 727 696; 824 575 628 | 366 388 439; 527 426 324; 692 235 345 |
| Its return | 271 195 267; 370 280 215; 449 225 176 | 179 252 115; 237 225 138; 283 336 127 |
| Cut off | 579 737 1319; 796 436 405; 747 527 454 | 313 356 379; 532 301 274; 259 316 306 |
| Its return | 268 273 377; 330 229 151; 241 213 205 | 188 143 151; 189 312 148; 155 150 146 |
| Killed | 590 726 455; 761 512 503; 596 560 1338 | 690 522 404; 1013 556 561; 595 507 376 |
| Its return | 487 543 235; 558 279 317; 693 349 459 | 351 229 215; 588 518 159; 379 127 190 |
| Every shard switched over | 288 371 318 232 240 277; 393 377 255 435 320 324; 597 359 251 362 290 385 | 190 274 308 360 279 222; 421 302 269 295 276 226; 285 385 261 424 339 339 |

### Losses with 16 shards

These had `--shards 16`, and still two cores for each zone. **We gave each sale 125 s, which was too little for either build.** The first round gave no figure, and the new build's killed zones gave none at all. [At a fixed rate](#at-equal-rates) they ended in time.
A star marks a sale that was stopped after it had reported its stalls, and perhaps before its last check. No connection broke in those that reported, and no commit got 08007.

| Longest checkout, ms; second and third rounds | `af828e4` | `b2c9046` |
|---|---|---|
| Two zones served, a second; all 9 sales | 2,537 (1,712-2,778) | 2,994 (2,779-3,211) |
| Frozen | 1174 1362 1405\*; 998 1124 628 | 2382 1131 942\*; 877 628 521 |
| Its return | 339 351 870; 255 239 304 | 2655 204 278; 167 197 300 |
| Cut off | 2162 953 879; 1958 1257 672 | 2447 1257 1001; 555 1704 591 |
| Its return | 1252 434 291; 579 513 227 | 2270 449 391; 404 634 206 |
| Killed | none; 2991 1412 1606\* | none |
| Its return | none; 1674 223 188 | none |

### At 85%, and at equal rates: a spoilt series

**The host withheld so much CPU that these runs compare nothing,** and those at 85% were not repeated. They show only that a starved cluster falls behind by tens of seconds. Each round had other kinds of loss, and each sale 100 s.
"None" marks one that gave no figure in that time. No connection broke in the others, no commit got 08007, and their checks passed.

| Longest checkout at each loss, ms | `af828e4` | `b2c9046` |
|---|---|---|
| Core-seconds withheld, beside about 1,500 used | 575; 1308; 444 | 476; 792; 101 |
| `--load 0.85`: frozen; cut off; killed | none; none; 966 690 942 | 902 495 8244; none; 834 549 1764 |
| `--rate 3000`: frozen; cut off; killed | 766 980 14659; none; 4777 9705 9635 | 5903 12828 12428; 3746 11630 17720; 4606 3354 606 |
| Beside those: cut off; killed; frozen | 954 1279 13652; none; 4207 11018 11095 | 5038 10918 10732; 3998 11222 18775; 934 543 324 |
| 16 shards at `--rate 1700`, one zone killed | none; none; none | none; none; 3363 |

The last sale's return took 14,152 ms. The next series replaces those at equal rates.

### At equal rates

    scripts/time-stalls '' '--only killed --shards 16 --rate 1600' '--only frozen --shards 16 --rate 1600' '--only killed --rate 3000' '--only frozen --rate 3000'

A fixed rate skips the search for capacity. **No sale hung:** each run ended in 102 to 117 s, which leaves little of 125 s for a search. No connection broke in the sales that reported, and no commit got 08007.
One sale of `af828e4` failed and gave no figure: its audit of the change stream could not log in (28P01). That was not traced.

| Longest checkout, ms | `af828e4` | `7e87071` |
|---|---|---|
| Core-seconds withheld | 11.4; 1.6; 5.1 | 48.6; 2.6; 1.4 |
| Core-seconds used | 1913; 1166; 1650 | 1728; 1649; 1574 |
| 4 shards at 3,000 a second, frozen | 608 866 1029; 720 503 662; 732 555 962 | 366 285 748; 454 380 376; 342 364 443 |
| Its return | 348 223 374; 342 243 270; 273 231 435 | 349 279 207; 223 152 182; 202 137 159 |
| Between faults | 233 103 88; 89 114 65; 110 85 90 | 81 131 132; 119 96 77; 111 66 56 |
| Killed | 637 807 765; 748 606 727; 697 658 603 | 396 274 559; 368 485 391; 479 306 350 |
| Its return | 2424 346 477; 562 383 305; 295 441 409 | 479 205 161; 499 454 155; 241 236 364 |
| Between faults | 140 2037 188; 146 291 223; 147 81 112 | 95 87 155; 58 433 276; 68 118 162 |
| 16 shards at 1,600 a second, frozen | 2030 1039 1359; failed; 1097 864 640 | 1223 1185 665; 616 561 586; 552 499 533 |
| Its return | 588 661 353; failed; 361 368 311 | 287 237 322; 212 264 267; 179 161 184 |
| Between faults | 89 105 122; failed; 520 81 76 | 255 174 89; 244 53 46; 490 70 44 |
| Killed | 2565 3926 2346; 1496 1228 1858; 1558 1202 1157 | 938 2438 3284; 1331 1274 912; 440 507 1025 |
| Its return | 2573 3231 2511; 410 1066 310; 1074 197 715 | 634 2367 3602; 249 336 206; 181 755 562 |
| Between faults | 827 137 115; 170 167 58; 320 85 53 | 782 105 107; 192 54 113; 213 60 71 |

Each build's worst stalls came in its first run, from which the host withheld most. The new build's worst return with 16 shards is longer than the old one's.

### Losses beside the first working version

    zoneproof dev bench --only zone-pause,zone-kill --side zoneproof --shards 4 --rate 3000 --cores 6 --duration 2s --repeats 1

`6dbc95c` has no door, so the new build got `--expert --bare`, which is that version's client and schema. The zones share the six cores. Each figure covers the zone's return too.

| Longest checkout, ms | `6dbc95c` | `b2c9046` |
|---|---|---|
| Frozen, on surviving routers | 989 955 1069; 794 787 662; 684 716 737 | 374 386 288; 267 275 444; 275 336 366 |
| On the lost router | 1134 896 980; 776 829 727; 665 803 736 | 514 552 482; 430 536 429; 531 445 454 |
| Killed, on surviving routers | 3500 2530 4675; 2639 3152 3084; 2169 2566 3153 | 1359 3328 2830; 1877 2978 3525; 1549 1640 2741 |
| On the lost router | 318 328 599; 287 481 585; 376 369 467 | 242 244 442; 272 2995 4005; 241 242 361 |

The killed zones' seconds come with the restart: in both builds the p99 was about 100 times the usual while the zone rejoined, and at most 1.4 times while it was down. That was not traced. In this experiment restarted processes begin on the client's two cores, which may be the cause.

### Two hours with no fault

    zoneproof dev bench --only undisturbed --cores 3 --duration 345s --repeats 1   # or --cores 6

Seven clusters of 4 shards ran side by side, three times: 21 sales, and 7,245 s in all. One of the seven had two cores for each zone, and the others one. The build was `1d1a325` with the four commits that end in `6f8d501`.
The host withheld 1% of the first round's CPU, and next to none later. No sale had a wrong answer or a commit in doubt.

| Sales | Offered, a second | Longest checkout, ms | Attempts with 40001 | Elections |
|---|---|---|---|---|
| Two with 2 cores for each zone | 3,482; 4,317 | 662; 582 | 0 | 0 |
| One more, which fell behind | 5,673 | 19,601 | 622,677 | 0 |
| Sixteen with one core | 1,250 to 2,380 | 308 to 2,248 | 764, in five of them | 0 |
| Two more, which fell behind | 2,106; 2,327 | 20,946; 21,652 | 80,070; 183,937 | **1; 1** |

**The target is missed.** The benchmark counts each rise of an epoch, so a planned failover counts too. The logs were not kept, so we don't know which these were. Both came in a sale that was overloaded for a time, but we don't know which came first.
Five seconds of a closed loop set each rate, and gave 4,353 to 7,092 for like clusters. So "80%" [can be more than the hottest row sells](backlog.md#what-stops-each-target).

### Cost beside earlier builds

These are of `456012e`. The host withheld 0.3 to 4.4% of a run's CPU, and most in the new build's second and third runs.

    zoneproof dev bench --only breakdown --side zoneproof --cores 4 --duration 4s --repeats 1 --shards 1   # or 4, or 16, or --style orm

The new build's client drove both, with `--binary` and `--sync-index` for the old. Each found its best number of clients, which was mostly an overload with a p99 of seconds. Two searches were stopped after 170 s.

| Requests a second on 4 cores | `af828e4` | `456012e` |
|---|---|---|
| One shard | 8053; 8777; 8258 | 7861; 8919; 8594 |
| With a zone down | 8414; 10390; 9038 | 8980; 8953; 8145 |
| 4 shards | 4853; 4762; 4761 | 5651; 5233; 5638 |
| With a zone down | 5937; 6551; 5686 | 6636; 6687; 5797 |
| 16 shards | 1972; 2074; 2556 | 1928; 1869; 1986 |
| With a zone down | none; 2982; 3128 | 2916; 2360; none |
| One shard, with an ORM's checkout | 4936; 5341; 5412 | 5135; 4596; 6709 |
| With a zone down | 6768; 4848; 6844 | 5793; 7052; 6004 |

    taskset -c 0-7 scripts/time-sale BINARY SHARDS 4 --lookups 0 --duration 6s

This has 96 clients and no global index, so all three builds do the same work. The gain on 4 shards is then gone, so it is probably the asynchronous index's.

| Requests a second on 4 cores | `6dbc95c` | `af828e4` | `456012e` |
|---|---|---|---|
| One shard | 8669; 7443; 7833 | 9881; 8082; 10127 | 9074; 8734; 6661 |
| With a zone down | 9749; 7910; 8375 | 10074; 9197; 10517 | 9894; 9461; 9034 |
| 4 shards | 7142; 5639; 6084 | 5584; 5168; 6056 | 5978; 5343; 4964 |
| With a zone down | 7831; 6178; 7310 | 6879; 6017; 7349 | 7256; 6354; 7036 |
| 16 shards | 4263; 4190; 3849 | 2198; 2141; 2088 | 2284; 1965; 2091 |
| With a zone down | 4387; 3920; 4038 | 2851; 2131; 2347 | 2748; 2260; 2354 |
| The median checkout in ms, on one healthy shard | 17.3; 21.1; 18.9 | 20.2; 24.1; 20.3 | 24.0; 24.7; 32.5 |
| On 4 | 23.1; 29.6; 28.1 | 34.3; 37.1; 31.8 | 37.0; 42.1; 45.0 |
| On 16 | 44.7; 45.7; 50.0 | 93.6; 96.8; 100.4 | 86.7; 110.5; 99.2 |

    zoneproof dev bench --only undisturbed --cores 6 --duration 8s --repeats 1 --load 0.6   # or --rate

| The median checkout through the door, ms | `af828e4` | `456012e` |
|---|---|---|
| 4 shards at 60% | 16.9; 26.5; 16.5 | 14.0; 16.7; 13.6 |
| Which was, a second | 2940; 3028; 3244 | 2906; 3406; 3243 |
| At 3,000 a second | 18.7; 24.4; 19.7 | 20.0; 22.2; 14.9 |
| At 300 | 11.0; 12.7; 11.8 | 11.5; 14.4; 10.7 |
| 16 shards at 60% | 21.9; 19.2; 19.9 | 16.5; 19.8; 22.9 |
| Which was, a second | 1834; 1515; 1867 | 2095; 1778; 1974 |

### Cost beside the peer

These are of `3d4980f`, with [the manual's commands](../../docs/performance.md#cost) and PgBouncer 1.26.2. They ran on eight cores of an Intel Xeon virtual machine whose other cores were overloaded, so the same run varies by up to 1.7 times.

| | zoneproof, a second | Peer | zoneproof, µs each | Peer |
|---|---|---|---|---|
| The sale | 6655; 11298; 7541 | 16520; 19537; 17795 | 379; 230; 353 | 167; 139; 148 |
| With a zone down | 13812; 16475; 12905 | 14867; 20466; 20056 | 192; 167; 204 | 182; 129; 131 |
| An ORM's checkout | 5948; 7392; 5623 | 10964; 8919; 9553 | 439; 332; 443 | 191; 259; 223 |
| With a zone down | 7672; 6797; 8248 | 9914; 9856; 9891 | 340; 393; 323 | 235; 221; 205 |
| pgbench, prepared | 955; 2426; 1779 | 2023; 3142; 3738 | 1740; 868; 1127 | 726; 572; 588 |
| Extended | 1754; 2082; 2588 | 1508; 2647; 3343 | 962; 995; 851 | 1055; 789; 691 |
| Simple | 1693; 1273; 1966 | 2037; 3159; 3669 | 1104; 1699; 1174 | 917; 659; 625 |
| sysbench, prepared | 379; 563; 358 | 991; 1726; 1864 | 4520; 3510; 5672 | 2005; 1530; 1426 |
| Simple | 302; 530; 627 | 999; 1696; 1317 | 5918; 3697; 3168 | 2254; 1586; 1973 |
| Write 1 MB | 86; 72; 71 | 177; 121; 121 | 44356; 52081; 49345 | 19103; 18965; 17150 |
| Read it | 301; 295; 351 | 652; 364; 349 | 10694; 10830; 8202 | 4402; 4455; 4555 |
| Read 100,000 rows | 26; 26; 21 | 51; 38; 40 | 119855; 107497; 117006 | 57646; 56625; 57217 |
| `COPY` | 13; 10; 12 | 19; 36; 27 | 260498; 317871; 258417 | 72932; 56584; 65795 |

With the sale's checkout and all zones, our search stopped at 48 clients, by a margin of under 1%. TPC-C was not timed again. At `4b5caca`, in one run, one shard served 330 transactions a second for the peer's 970, at 3.1 times its CPU. Two shards served 340 for 1,600, at 3.9 times.

### What stops each target of cost

[Another table](backlog.md#what-stops-each-target) has the targets of stalls. A star marks a figure of an earlier build of 0.4.0, which was not timed again.

| Target | Measured | What stops it |
|---|---|---|
| Nodes' machines: 260 µs a request, from 393 | 350 to 450\* | No function has 2% of a node. With all of our SQL gone it would [still be over 300](node-profile.md) |
| A router: 90 µs and 4 packets, from 190 and 8.6 | 145 to 147, and 9\* | A request needs [about six packets](door-packets.md#lingering) unless it waits for others. [Turns](turns.md#turns) save a fifth by tripling the median. Choosing by shard could save [5 to 15%](door-packets.md#choosing-by-shard) |
| The ORM's checkout: the peer's rate, from 0.6 | 0.62, and 0.78 with a zone down | Of 439 µs, routers took 122 and nodes 128, where PgBouncer took 54. PostgreSQL took 189, and the peer's 170. So our own processes would have to cost under a quarter of what they do, and [their profile is flat](node-profile.md#a-node) |
| 16 shards behind 30 routers: 0.6 of one shard, from 0.3 | 0.22, with 3 routers and no door. A door leaves 0.84 of the rate\* | [3.6 of 8 cores](door-packets.md#what-the-door-costs-16-shards) go to rounds, heartbeats and pings, which don't grow with the rate. Shards can't share wake-ups |
| The median checkout at 60%: half | 14.0 ms, from 16.9 | Some fifty wake-ups in series, [each waiting for a core](turns.md#where-the-median-checkout-waits). At 300 a second it takes 11.5 ms, which is already over half. The 70 to 90 ms were another client's, which was not run again |
| A driver's batch: 1.5 times the peer | 15 ms, from 94; PostgreSQL with no standby takes 1.3\* | [A commit in two phases](overlap.md#figures), with three gates |
| A write of 1 MB: 1.5 | 2.6 | The change stream, and WAL that passes through nodes, put [the floor](bulk.md#the-floor-estimates) at 1.5 |
| `COPY`: 1.5 | 4.0 | The same, with a floor of 1.6 |
| TPC-C's check: 1.5 | 1.8\* | Payments are still [gathered from every shard](bulk.md#tpc-cs-check) |
