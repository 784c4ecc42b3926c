# What the first fixes of 0.4.0 cost the sale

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
