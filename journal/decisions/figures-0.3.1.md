# What the fixes of 0.3.1 cost the sale

[Performance](../../docs/performance.md) has the method. These are the medians and ranges:

| | 0.3.0 | 0.3.1 | Target |
|---|---|---|---|
| Stall in ms at 27 lost zones, with 4 shards | 563 (319-800) | 754 (316-1,150) | 500, at worst 750: **missed** |
| When the zone returns | 231 (73-642) | 359 (161-706) | At worst 500: **missed** |
| Broken connections; 08007 | 0; 0 | 0; 0 | None: met |
| Requests a second per core, with one shard and five reads to a checkout | 1,717 (1,128-1,783) | 1,830 (1,395-1,949) | |
| With a zone down | 2,765 (2,335-2,830) | 2,743 (2,092-2,964) | |

Below, semicolons divide the runs, in their order. The host withheld 1 to 59 core-seconds in each.

These are the longest checkouts in ms, for zones a, b and c.

| Build | Zone | Two zones served | Losses | Returns |
|---|---|---|---|---|
| `a36dd9d` | Frozen | 3953; 4708; 5278 | 701 417 463; 532 563 613; 545 510 638 | 306 210 252; 170 231 236; 233 159 189 |
| `a36dd9d` | Cut off | 3135; 5737; 5935 | 519 319 384; 738 577 596; 751 478 456 | 187 180 73; 345 231 193; 310 261 190 |
| `a36dd9d` | Killed | 4014; 4530; 5354 | 402 722 667; 800 497 632; 776 345 778 | 313 411 112; 318 212 164; 319 642 631 |
| `b458ab4` | Frozen | 5441; 4836; 4552 | 825 772 935; 758 409 511; 932 754 691 | 324 287 436; 312 191 255; 364 563 311 |
| `b458ab4` | Cut off | 5299; 4837; 5312 | 1086 464 724; 888 316 446; 879 717 794 | 377 258 341; 317 253 161; 452 582 354 |
| `b458ab4` | Killed | 4703; 5133; 5415 | 799 664 616; 510 742 433; 1150 811 761 | 446 474 483; 359 417 249; 616 706 656 |

| Requests a second on 3 cores | `a36dd9d` | `b458ab4` |
|---|---|---|
| Five reads | 3384; 5348; 5151 | 5846; 5490; 4186 |
| With a zone down | 7004; 8296; 8490 | 8229; 8891; 6277 |

Two earlier builds were timed in the same way, each beside 0.3.0. These are their medians and ranges, with 0.3.0's median after the slash.

| Build | 27 losses | 27 returns |
|---|---|---|
| `a9106be`, before the [lease](../bugs/fenced-writer-reads-stale-rows.md) | 716 (448-1,228) / 556 | 370 (210-795) / 197 |
| `ea03b12` | 667 (340-1,286) / 587 | 331 (177-862) / 212 |

So stalls grew in all three, and by as much before the lease. Which fixes cost that time was not traced.
