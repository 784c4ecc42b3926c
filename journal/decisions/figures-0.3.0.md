# The runs behind release 0.3.0's figures

[Performance](../../docs/performance.md) has the method and the medians, and [another entry](earlier-figures.md) the figures of earlier builds. Semicolons divide the runs, in their order. None was left out.

## Lost zones, with 4 shards

These are the longest checkouts in ms, for zones a, b and c. The host withheld under one core-second in each run.

| Build | Zone | Two zones served | Losses | Returns |
|---|---|---|---|---|
| `db2dfe5` | Frozen | 3771; 4372; 4241; 4779 | 2943 1400 1698; 1605 1283 1831; 2281 1477 2531; 2391 1380 1541 | 251 301 249; 299 187 209; 1698 197 972; 1684 191 135 |
| `db2dfe5` | Cut off | 4040; 4990; 4668; 4927 | 2426 1444 1718; 2226 1944 1752; 1949 1285 1833; 1706 2256 968 | 1815 288 145; 525 203 940; 270 188 175; 406 1935 154 |
| `db2dfe5` | Killed | 3828; 4395; 4150; 4864 | 1797 623 2207; 2180 1362 2006; 1656 1621 1561; 2672 9872 16633 | 308 194 320; 1009 166 449; 303 177 262; 4481 10788 18291 |
| `23a4ec6` | Frozen | 4882; 5099; 6843; 7027 | 690 696 791; 863 390 652; 1016 530 828; 931 597 583 | 244 265 174; 287 173 190; 336 252 343; 359 291 548 |
| `23a4ec6` | Cut off | 5324; 5327; 6162; 6927 | 584 430 613; 565 442 439; 579 717 595; 941 517 502 | 211 174 196; 287 113 113; 229 173 225; 273 162 187 |
| `23a4ec6` | Killed | 6141; 6749; 6745; 6440 | 873 535 583; 1042 413 710; 707 890 463; 822 500 538 | 361 205 501; 401 274 377; 545 410 350; 789 422 388 |

Zone a leads two of the four shards, and its loss was the worst in 8 of the new build's 12 sales. [A single earlier run](stalls.md#a-new-primarys-first-writes) had given a median of 530 ms and 772 at worst, which these did not bear out.

## Capacity

Requests a second on 3 cores. The peer ran beside each build. The host withheld 10 core-seconds in the first run of `db2dfe5`, and under 2 in the others.

| | `db2dfe5` | `23a4ec6` | Peer |
|---|---|---|---|
| Five reads | 2408; 3348; 3099 | 5569; 5408; 5822 | 5191; 6665; 7683; 5816; 6560; 5679 |
| With a zone down | 3326; 3960; 4130 | 5733; 7218; 7131 | 6665; 7194; 8197; 6675; 6305; 6446 |
| Twenty reads | 5920; 8685; 6291 | 12206; 13828; 10052 | 8244; 10324; 9962; 9468; 9776; 10291 |
| With a zone down | 8707; 8549; 8919 | 15050; 14926; 15466 | 10784; 11834; 15263; 11211; 11418; 10571 |

## Lost zones, with 16 shards

Each of three runs had two kinds of fault side by side. The host withheld 12 to 47 core-seconds in each.

| Build | Zone | Two zones served | Losses | Returns |
|---|---|---|---|---|
| `db2dfe5` | Frozen | 4557; 4509 | 1426 1660 1644; 1279 1681 2482 | 164 509 156; 163 1123 551 |
| `db2dfe5` | Cut off | 4285; 4216 | 2690 2609 931; 1560 2252 839 | 923 1129 319; 367 364 591 |
| `db2dfe5` | Killed | 3919; 4398 | 1556 1538 996; 1764 1533 1381 | 137 117 274; 229 687 114 |
| `3abef11` | Frozen | 5697; 5325 | 562 481 781; 897 613 585 | 155 248 169; 181 188 162 |
| `3abef11` | Cut off | 4974; 5713 | 760 522 696; 756 519 790 | 197 175 232; 245 248 206 |
| `3abef11` | Killed | 5160; 5294 | 627 541 877; 717 481 576 | 201 197 306; 242 210 128 |

## Closed loops

Requests a second. The host withheld 44 core-seconds in the first run, 6 in the second, and under one in the rest.

| Build | Sale | Runs |
|---|---|---|
| `159c703` | One shard | 5400; 7926; 9859; 10616; 9078; 9095 |
| `159c703` | With a zone down | 7388; 9084; 12195; 10269; 10544; 11560 |
| `159c703` | 16 shards | 1267; 1908; 2239; 2174; 1958; 2101 |
| `159c703` | With a zone down | 1764; 3090; 3187; 2369; 2497; 2944 |
| `6dbc95c` | `time-sale` | 4066; 6293; 6032 |
| `6dbc95c` | With `--bare` | 4574; 7050; 6473 |
| `159c703` | `time-sale` | 5941; 7687; 7837 |
| `159c703` | With `--bare` | 6564; 8431; 8646 |

## The summary that the manual gave

### Stalls

A stall is the longest wait of any checkout, from its intended start, with its wait for a connection and every retry.

#### Under load

    scripts/time-stalls '' '--only frozen' '--only cut-off' '--only killed'

For 0.2.0, the first argument is `'--binary FILE --haproxy'`.

[Ordinary clients](../../docs/onsale.md#how-the-buyers-behave) buy through the [door](../../docs/front-door.md), or through HAProxy on 0.2.0. The sale has skewed keys, a global index and a reader of the change stream.
Each zone in turn is lost for 3.5 s, and takes its cores along. Clusters ran side by side on cores of their own, with their data in memory, so no disk's delay is counted.

**Each run is at 60% of what its own build served with two zones**, so 0.3.0 carries more load.

| Stall in ms, with 4 shards and 2 cores for each zone | 0.2.0 | 0.3.0 | Target |
|---|---|---|---|
| Requests a second | 2,263-2,994 | 2,929-4,216 | |
| A zone is frozen, 12 times | 1,652 (1,283-2,943) | 693 (390-1,016) | |
| Cut off, 12 times | 1,793 (968-2,426) | 572 (430-941) | |
| Killed, 12 times | 1,902 (623-16,633) | 645 (413-1,042) | |
| **All 36 losses** | 1,775 (623-16,633) | 596 (390-1,042) | 500, at worst 750: **missed** |
| The zone returns, and its primaries go home | 294 (135-18,291) | 274 (113-789) | At worst 500: **missed** 4 times |
| Attempts whose connection broke | 7,458 | 0 | None: met |
| Attempts that got 08007 | 0 | 0 | None: met |

One sale of 0.2.0 never caught up after its first loss. In its others, the worst loss took 2,943 ms. Between faults, 0.3.0's longest checkout took 53 to 175 ms, and once 562.

With 16 shards, by `ZONE_CORES=4` and `--shards 16`, a zone was lost six times in each way.

| Stall in ms, with 16 shards and 4 cores for each zone | 0.2.0 | 0.3.0 | Target |
|---|---|---|---|
| Requests a second | 2,351-2,734 | 2,984-3,428 | |
| **All 18 losses** | 1,558 (839-2,690) | 620 (481-897) | 500, at worst 750: **missed** |
| The zone returns | 342 (114-1,129) | 199 (128-306) | At worst 500: met |
| Broken connections; 08007 | 4,415; 0 | 0; 0 | None: met |

A new primary serves after about 0.3 s. The rest is the backlog, which only spare capacity drains. So stalls grow with the load, and last for seconds once the surviving cores are [about 90% busy](stalls.md#what-drains-a-backlog).

### Cost

The [peer](../../docs/bench.md#the-two-sides) is stock PostgreSQL 18 with two standbys and synchronous commit, behind PgBouncer 1.24.1. It neither shards nor fails over.

    scripts/time-costs '--only capacity --cores 3 --duration 1500ms' '--side zoneproof' '--side peer' \
      '--side zoneproof --workload browsing' '--side peer --workload browsing'

This finds the sale's highest rate with a p99 under 50 ms, to within 7%, on **one shard**. Each cluster had 3 cores for its servers and 5 for its clients, and all four shared a disk.
The peer ran six times, and each build three. With a zone down the survivors keep all three cores and feed one copy fewer, so both sides serve more.

| Requests a second per core | 0.2.0 | 0.3.0 | Peer | 0.3.0, times the peer | Target |
|---|---|---|---|---|---|
| Five reads to a checkout | 1,033 (803-1,116) | 1,856 (1,803-1,941) | 2,063 (1,730-2,561) | 0.9 | 1.5: **missed** |
| With a zone down | 1,320 (1,109-1,377) | 2,377 (1,911-2,406) | 2,223 (2,102-2,732) | 1.1 | 1.5: **missed** |
| Twenty reads | 2,097 (1,973-2,895) | 4,069 (3,351-4,609) | 3,290 (2,748-3,441) | 1.2 | 2: **missed** |
| With a zone down | 2,902 (2,850-2,973) | 5,017 (4,975-5,155) | 3,772 (3,524-5,088) | 1.3 | 2: **missed** |

In every row, 0.3.0's range overlaps the peer's. Its figures include the [cache of replica reads](read-cache.md). At the first row's rates:

| | 0.2.0 | 0.3.0 | Peer |
|---|---|---|---|
| CPU for a request, µs | 707 (680-843) | 438 (429-454) | 384 (312-428) |
| The median request, ms | 6.0 (5.9-6.7) | 7.1 (6.4-8.5) | 1.7 (1.3-1.8) |

A read from a primary waits a round trip between zones, to confirm that it still leads. The peer's doesn't.

#### Many shards on the same cores

    scripts/time-costs '--only breakdown --side zoneproof --cores 4 --duration 4s' '--shards 1' '--shards 16'

These are six runs with 96 clients in a closed loop, and data in memory.

| Requests a second | One shard | 16 shards | Ratio | Target |
|---|---|---|---|---|
| Healthy | 9,087 (5,400-10,616) | 2,030 (1,267-2,239) | 0.22 | 0.7: **missed** |
| With a zone down | 10,407 (7,388-12,195) | 2,721 (1,764-3,187) | 0.26 | 0.7: **missed** |

Requests of one shard share its [wake-ups](wake-ups.md), and those of different shards can't. So give a machine few and busy shards.

#### Beside the first working version

    taskset -c 0-7 scripts/time-sale BINARY 1 3 --lookups 0

These are three runs of one shard on 3 cores, with 96 clients in a closed loop.

| Requests a second | `6dbc95c` | 0.3.0 |
|---|---|---|
| Ordinary tables | 6,032 (4,066-6,293) | 7,687 (5,941-7,837) |
| With `--bare` | 6,473 (4,574-7,050) | 8,431 (6,564-8,646) |

In both tables, the lowest rates came while the host withheld CPU.

### Timed only on builds before 0.3.0's last

These were last timed on earlier builds, some only once or on a busy machine. Each link has the commands, conditions and runs.

| What | Build | Result | Target |
|---|---|---|---|
| [Every shard is switched over](earlier-figures.md#under-load), under load | Early 0.3.0 | A stall of 437 ms (372-691), with no error | 250: **missed** |
| Routers are restarted in turn | Early 0.3.0 | 140 ms (106-180), with no error | 100: **missed** |
| A zone is 40 ms away; it loses 3% of its packets | Early 0.3.0 | At worst 1,299 ms; 457 | 1,500: met |
| [A primary crashes](earlier-figures.md#outages) | Early 0.3.0 | The next write comes after 0.2 s | 1 s: met |
| With a zone down, a survivor reboots | Early 0.3.0 | Writes resume 0.2 to 4.1 s after its node starts | 5 s: met |
| A zone returns to a shard of 4 GB, a quarter of it changed | Early 0.3.0 | Whole after 37 s, which suggests 7 minutes at 47 GB | 5 minutes: **missed** |
| Bulk statements beside a sale | Early 0.3.0 | Waits of 0.2 s in memory, and 20 s on a saturated disk | 0.5 s: **missed** on the disk |
| [Half an hour at 80% load](earlier-figures.md#false-alarms) | 0.1.0 | No election | None: met |
| [The median request at light load](earlier-figures.md#cost) | Early 0.3.0 | 3.4 ms (2.9-7.9) | 0.2.0's 3.2 (3.2-9.7): within the noise |
| Checkouts a second on one row: interactive; pipelined | `2e2ea28` | 657; 3,045. The peer sold 229; 371 | Twice the peer: met; 20 times: **missed** |
| [CPU of pgbench; of sysbench's `oltp_read_write`](earlier-figures.md#other-requests) | Early 0.3.0 | 1.1 to 1.3 times the peer's; 1.5 to 1.8 | |
| CPU of a 1 MB write; of the first rows of 4 shards | Early 0.3.0 | 5.5 times the peer's; 12 | 1.5; 4: **missed** |
| CPU of a `COPY` into 4 shards | Before 0.2.0 | 3.4 times the peer's | 1.5: **missed** |
| [The median commit; a primary's read](earlier-figures.md#single-requests) | Before 0.1.0 | 4.7 ms; 3.3. The peer took 3.9; 1.5 | A commit within 1.1 times: **missed** |
| A router's memory for 30,000 idle clients | Before 0.1.0 | 967 MB, scaled from 17,500 | 1 GB: met |
| [Checkouts beside an overloaded row](earlier-figures.md#queues) | After 0.1.0 | All within 250 ms | 99%: met |
| Twice the capacity is offered | After 0.1.0 | 78 to 117% of the capacity is served | 90%: **missed** in two runs of four |
| DDL during a sale | After 0.1.0 | A stall of 214 to 455 ms, and 5 to 13 s on full cores | 250 ms: **missed** |
