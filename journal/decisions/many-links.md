# A router with 768 links

## Problem

Routers were the [fullest machines](fleet-time.md) of a fleet of 256 shards, and every profile so far had 16 shards at most. One machine can't hold more real ones beside a load.

**Method.** [many-links-hollow.patch](many-links-hollow.patch) is one process that plays every node. It speaks the real links, and answers each request with one row after 1 to 3 ms.
Its client sends four reads to each checkout and read-back, through four real doors to each router, from pools that reuse their newest connection. It checks nothing.
Two routers ran side by side, on two quiet cores each of an Intel virtual machine, and each figure is a window of 2 s. Two of one build differed by about 2%. Runs differ by 10%, so compare only within a row.

## What it showed

| At 6,000 requests a second | µs a request | Context switches | Bytes allocated |
|---|---|---|---|
| 12 shards | 98 to 100 | 0.7 | 3,900 |
| 256 shards | 178 to 182 | 2.3 | 7,700 to 9,600 |

- **A pooled session soon knows of most shards,** in its token and its sights. Each new sight, and each text of the token, asked for every one whether it was settled, which took six pointers. Merging a token inserted its entries one by one.
- **Links share nothing.** Each carries a dozen messages a second, so every request has its own packets and system calls, and finds its link's memory cold.
- **A second thread costs much.** One full thread served 8,400 a second at 111 µs. Two that have time to spare wake each other for every message.
- **Background work is small:** 56 ms a second with next to no load, of which watching for a lost zone takes 8. The one router that [feeds an asynchronous index](async-indexes.md) spent about 450 more, in one run.

## Changes, with 256 shards

| One thread, at 4,500 a second | Without | With | Verdict |
|---|---|---|---|
| Settled positions are cached, sights are pruned when their list has doubled, and tokens merge in one pass | 147; 145; 144 | 133; 131; 131 | **Kept** |
| [A request on an idle link is written by its session](many-links-lone-writes.patch) | 126; 123 | 121; 122 | 1% on two threads, and nothing on 12 shards. Not worth a write that can block |
| Six allocations fewer, with [bookmarks encoded by hand](many-links-bookmarks.patch) | 141; 142; 140 | 139; 138; 140 | The two plain ones were kept, and the encoder was not |
| A profile-guided build | 140; 139; 142 | 140; 138; 139 | No gain |
| Huge pages for the heap, collapsed from outside | 129; 129 | 123; 123 | Left to the machine's setting. Asking for them can stall a process while the kernel compacts |

At 6,000 a second, on two threads, the first change gave 155, 163 and 160 against 176, 175 and 174. On 12 shards it gave 100, 97 and 97 against 101.

**On 12 real shards, nothing was gained.** Under the checked sale, at 1,500 a second for each router, the two builds took 218 and 210 µs against 200 and 210. One of the two routers also fed the index, and which is not known.
So the target of 90 is missed there. A router that is so lightly loaded wakes twice for each request.

**Wrong guesses.** That hand-offs between goroutines were the cost, a second time. And that the early exits of a keyed statement were: all of `exchange.start` but its sending is about 4%.

## What stops it

After the first change, on one thread:

| Share of a router | % |
|---|---|
| Sessions: reading, routing, bookmarks and tokens, in which no function has 1.5% | About 40 |
| Writing to links, with TLS and the kernel | About 20 |
| Reading them | About 12 |
| Go's scheduler and poller | 8 |
| Allocating and collecting, which the others include in part | 8 |

So free sessions would not halve it. What is left to take from links is small too: 2% for asking a quiet socket about lost packets before each write, 1% for each request's watch, and about 2% for empty reads.
Only fewer busy links for each router, as from doors that choose routers by shard, would bring 256 shards to the cost of 12.

An ORM's checkout makes one exchange with its node for each statement and one for its commit, and none for `BEGIN`, so there is none to cut. [Shared reads](sharing.md) cost under 1%, and [still pay](turns.md#not-built) for a crowd.
