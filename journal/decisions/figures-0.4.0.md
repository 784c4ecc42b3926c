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
