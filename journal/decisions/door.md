# The door

## Problem

[HAProxy](front-door.md) can only close the connections of a lost router. At 60% of what two zones serve, six losses of a zone broke 1,688 attempts' connections, and left 345 commits
in doubt. The logins that followed took about 220 ms of each stall, just when CPU was shortest. A prototype that kept connections open cut the failed attempts of one loss from 174 to 11.

That prototype read the first word of each statement to guess what could be sent again, and answered 08007 to every commit. `SELECT f()` would have run twice.

## Bookmarks

The door reads no message after a client's first. A router sends all output with a *bookmark*: how much input it has consumed, what a move would cost the client, and some bytes that only routers read.
The door keeps the last bookmark and the input after it, and gives both to the next router. So a client has always seen exactly what its bookmark says, also in the middle of a result or a `COPY`.

Statements, settings, the token and read positions go as changes to a map.

| Option | Why not |
|---|---|
| The door replays `SET` and `Parse` messages. | Code changes settings too, and a rollback undoes them. It would also need the protocol's rules for `Sync` in a `COPY`, and for skipping after an error. |
| Before each commit, the router waits until the door knows its tag. | Simplest to prove, but it adds a round trip while rows are locked. It remains for all that is rare. |
| The next router asks only the shard to which it routes the request. | A drawn key, a global index or DDL can route it differently the second time. A mistake would apply a write twice. |
| The node closes the silent router's whole link. | Any client could then cut a router off, by playing a door. |
| Fences are written to the WAL. | They would need a table, and a rule for dropping them that rests on no clock. |
| The door chooses the seed. | A router that is lost before its first answer would leave two seeds in doubt, and then three. |

## Rule 12 for a second router

Each session draws a *seed* on each router. A transaction's tags begin with its *claim*: the seed and a count. Let A be a router that a session has left, and M the last bookmark that the door took from it.
The door takes and acknowledges none after that.

A sends a commit that may write only if all of these hold (`txn/carry.go`):

1. The door has acknowledged A's last bookmark.
2. That bookmark says "unknown", or names the commit's claim, and its shard or "any".
3. No other commit has been sent in this round, unless the bookmark says "unknown". An attempt under the same claim doesn't count once A knows that it was not applied, as after DDL.
4. A knew the primary's epoch and generation of fences before it sent that bookmark, and before it read the positions that the door has.

A client's next request carries the acknowledgement, so the ordinary commit waits for nothing. Otherwise A sends another bookmark, and waits. A commit across shards sends "unknown" with its prepares, and waits before it decides.

**At most one commit is unknown to the door.** By 1, every commit that A ever sends follows a bookmark no later than M. Those before M are in M. By 2 and 3 only one follows M, in the first round after it, and M names it.

**Once it is not found, it never happens.** The next router, B, asks the primary of each shard that M allows. That primary fences the seed, ends the streams that have it, passes the gate, and only then searches.
A stream is listed with its tag before it looks for a fence, so one of the two sees the other.

- By 4, the commit's epoch began before B asked. The primary that answers passes the gate afterwards, so its epoch is no lower. If it is higher, rules 2 and 6 have settled the commit.
  If it is the same, so is the process, which has the fence in memory. So a fence need not outlive a failover: A can't use the next primary without a word from the door.
- A node keeps two generations of 65,536 fences, and refuses a request that names an older one. By 4, the commit names none later than that of its fence. So it is refused before the fence is forgotten, and after.

**If it happened, it is found.** M has a position from before the tag, or else the door has one for each shard from before it sent the request. A node that would have to read over 256 MB says that it can't tell.

**A read asks nobody.** B first plans the round. If that shows no commit of a write, and B's catalog is the one that M names, A can't have committed one: under another catalog it would have sent another bookmark first.

**The answer is true.** If the commit's request was all that its round did on any shard, B runs the round again, and gives that request the output that was kept with the tag. The tag says how many steps it had.
Any other course ends in 08007. If the round had done more, A commits in a request by itself, and first leaves the round's answer so far with the door, with the messages that it has yet to run.
B runs those. A can have committed none of them, by 3.
A node keeps only the end of a large result, so A tells the door before it lets such a commit go on.

No step rests on a timeout. The door's patience decides only when it costs time.

`TestSessionsMoveBetweenRoutersUnderFaults` runs the real door, routers and set of fences. One-way cuts make a router commit unheard, or get requests late. 400 seeds passed. With fences switched off, 2 of the first 20 failed.
Those 20 did not notice the loss of condition 1 or 4, so each has a staged test too.

## Trust

Anyone who can log in can play a door, so a router believes nothing that the role could not have done itself.

| From a door | What a router does |
|---|---|
| Settings and statements | Checks and plans them as a client's. |
| The token and read positions | Takes them. A false one sends only its own reads to a primary. |
| The floor of `now()` | Takes it. A node waits out up to 5 s, and refuses more. |
| Levels of serials | Takes none, since one could use up a sequence. The door keeps the shard, which is asked before the next write, and must answer before the next draw. |
| A claim | Fences it. Its 80 random bits are known only to that session's door. |
| A certificate to bind SCRAM to | Only one from the cluster's authority. Otherwise anyone in the middle could pose as a door. |

The prototype keyed tickets with the role's verifier. A dump would then have been enough to log in. A router now signs them with its own key, for an hour and for one door's key.

## Results

All are from one machine that other work kept busy. `TestPoolsSellThroughTwoLostZones` ran once each way. Each cell has the longest checkout at the two freezes, and the failed attempts of both.

| Pool | Door | HAProxy |
|---|---|---|
| pgxpool | 366, 287 ms; 0 | 585, 476 ms; 13 |
| psycopg_pool | 421, 411 ms; 4 | 560, 481 ms; 5 |
| HikariCP | 348, 366 ms; 3 | 529, 465 ms; 10 |
| node-postgres | 375, 362 ms; 3 | 516, 455 ms; 8 |

**Past capacity.** At 4,000 requests a second on six cores, the sale fell over 20 s behind either way. In three freezes and returns, HAProxy broke 2,175 attempts' connections and left 118 commits in doubt.
The door did neither, but its clients got 40001 about 10,400 times against 3,900.

The guess was that the door took busy routers for silent ones. It did, 36 times in a later run far past capacity, on one core a zone. But of that run's 7,498 errors 40001, only 217 came from moves.
About 6,100 were routers [refusing a slow shard's or key's requests](../../docs/queues.md#in-the-router), against 4,800 in a shorter run through HAProxy. With no fault, 100% of what two zones serve gave no error.

**Cost.** Four saturated cores served 7,050 requests a second directly, and 5,260 to 5,850 with the door on them too. The door took 72 to 84 µs of CPU for each, and routers about as much as before.

**Lingering.** A request that holds no lock waits 0.5 ms to share a packet, while over 16 are unanswered on its link. On loopback that gained nothing: 5,370 and 5,260 a second with it, and 5,850 and 5,410 without,
while PostgreSQL's own CPU for a request drifted as much. On a network that limits packets it let the prototype serve 1.5 times as much. [Another rule](door-packets.md#lingering) has since replaced it.

**Faults.** `dev chaos --door` passed 46 faults of zones, routers, the door and its links. `dev audit` found no violation in 19,600 requests through a door under such faults.
Fifty-two groups of the differential tests passed through a door that was changed to move each session after every transaction. One of them first found the last row below. The rest did not run.

This runs four pools with their default settings, freezes one zone and then another, and prints each pool's longest checkout and failed attempts:

    go test ./internal/drivers -run Pools -v -gap 20s

Add `-haproxy` to compare, and `-fault cut` or `-fault kill` for the other ways to lose a zone.

## At 60% of what two zones serve

`dev bench --only losses --cores 6 --duration 2s --faults 2`, with data in memory, and two experiments at a time on 32 otherwise idle cores. Each found its own rate. No connection broke, and nothing got 08007.

| Fault | Requests a second | Longest checkouts, ms | Target | Failed attempts | Sessions had left the router after, ms |
|---|---|---|---|---|---|
| Routers restarted | 1,879 | 129, 232 | 100 | 0 | 13 to 26 |
| All switched over | 1,616 | 488, 443 | 250 | 0 | |
| Frozen | 2,577 | 1,135, 835 | 500 | 5, 6 | 157, 167; open blocks 240, 250 |
| Cut off | 2,187 | 1,150, 805 | 500 | 2, 3 | 121, 124 |
| Killed | 3,212 | 998, 889 | 500 | 8, 0 | 150, 157 |
| 3% lost | 3,838 | 228, 321 | 1,500 | 1, 0 | 293, 848 |
| 40 ms away | 3,129 | 2,286, 2,366, and 3.1 s in the backlog after | 1,500 | 2,952, 2,537 | 1,379, 1,094 |

After a loss, new primaries were elected within 280 ms. So most of the stall comes after both the moves and the elections.

The far zone's primary once [never gave way](slow-seats.md#a-far-zone-beside-full-ones). That and two of the wrong guesses below were mended, and the builds ran in turn:

| | Before | After |
|---|---|---|
| 40 ms away, 3,000 a second: longest checkout, ms | 2,176, 2,407, 1,302, 620; up to 4,298 in the backlog after | 980, 1,269, 1,299, 1,073 |
| The same at 2,500 | 986, 571 | 945, 616 |
| 3% lost, 3,000 a second: times that a router counted as silent; longest checkout | 6; 389, 249 | 0; 457, 308 |
| Frozen, 2,500 a second in one statement each: sessions had left after; longest checkout | 138, 144; 433, 500 | 147, 151; 454, 386 |
| No fault, 8,000 a second: moves; refusals; longest checkout | 0; 10,100; 12 s | 0; 22,500; 16 s |

The last row is one run each, and its difference was not traced. The frozen runs had no error at all: a lone write's inquiry waits for each shard's new primary, and gives 08007 only at rule 13's limit.

A busy router's extra time has only simulated tests, since neither build took one for silent in these runs. A router that is clearly slower than the others still steps aside, and its sessions then move between transactions.

## Evictions on many shards

A session that moves with a request unanswered had every shard end what it might have left there. When a zone freezes, a pool's connections all come to rest on its routers, nearly all
with a read or a `BEGIN`. With the pools of [256 shards](fleet-time.md) that would be some 20,000 sessions, and five million fences, just when routers are fullest.

The door now says how much input the other router may have had. If that is one round, outside a block, that neither writes nor locks, no shard is asked. No commit's fate rests on an eviction.

One router took 464 sessions from a frozen one, on [the rig of stand-ins](door-packets.md#the-rig) for 256 shards. It served about 6,000 requests in the next 2 s either way.

| | Fences sent | Its CPU in those 2 s, ms |
|---|---|---|
| Before | 116,020; 115,777; 116,558 | 1,105; 1,204; 1,239 |
| After | 2,569; 2,312; 1,795 | 922; 1,091; 998 |

## A router that answers late

On 64 shards, routers whose hosts withheld 40 to 65% kept their whole share of sessions, since a door leaves only one that is three times as slow and 20 ms more. Each hop through them lengthens the hold on a hot row.

| Option | Judgement |
|---|---|
| A lower limit for leaving | A router with no sessions answers quickly again, and gets them back. With a zone down the rest may have no room. |
| Routers report their stolen time | Not every slow machine shows any, and 0.3.1 would not report it. |
| Weigh sessions by the link's mean round trip | Chosen (`drag.go`). The share shrinks smoothly, and grows as the other routers fill. |

One of six routers was stopped for 5 to 20 ms at a time, 55% of the time in all. Two shards sold 2,000 a second, with 4 ms between zones. It never counted as slow.

| | Its sessions, of 512: after 3 s | After 9 s | Median request, ms | Slowest 1% |
|---|---|---|---|---|
| Before | 85; 86; 85 | The same | 9.1; 9.1; 9.1 | 38; 41; 43 |
| After | 27; 18; 32 | 15; 12; 25 | 8.7; 8.3; 9.9 | 40; 30; 36 |

So the sessions leave, but that rig shows little gain from it: no row there was hot enough to queue. Many doors that shift at once have not been tried.

## Wrong guesses

| Guess | What showed it | Change |
|---|---|---|
| A hash of the verifier shows a change of password. | A test failed on its second run. Each shard salts a password by itself, and routers take the catalog from any shard. | The catalog has the version that last changed it. |
| A router that says it hears no other zone is lost. | When a zone froze, a healthy router that had been pinging it said so for 45 ms, and lost its idle sessions. | The door waits 70 ms. |
| Two routers rest at the same places in a client's input. | After 4,096 messages, one had the next at hand and the other had to wait. Its bookmark forgot the commit that it had found, and the write ran twice. | Such a bookmark keeps that commit, and says "unknown". |
| A count of steps modulo 256 is enough. | `BEGIN; COMMIT;` and 256 writes looked like a bare commit. The empty block took it, and the writes ran twice. | Only a commit with no steps counts zero. |
| A block's present modes are all that it needs. | `ROLLBACK AND CHAIN` after a move's 40001 began the retry as `READ COMMITTED`. | A bookmark has the modes of the chain too. Modes outside a block cost a 40001. |
| The client knows the settings and the token that the door keeps. | It kept the time zone of a `SET LOCAL` for good, and missed the token of a commit before a `Flush`. | A bookmark says when they differ, and the next router then reports them all. |
| One ping is enough, since TCP repeats it. | With 3% lost, a router counted as silent, and open blocks got 40001. TCP waits 200 ms unless a later packet shows the gap. | A quiet link is pinged every 20 ms. |
| A router that is silent for 0.1 s is lost. | On full cores, healthy routers lost all their sessions again and again. | Routers say which zones they hear. A busy router in one of those gets 0.5 s, also if it alone is really frozen. |
| Levels can be asked for just before a draw. | The question waited for the session's own `TRUNCATE ... RESTART IDENTITY`. | They are asked for before its first write. |

## Not done

- A commit across shards could get its true outcome from the deciding shard, but that forgets a decision once every part is finished.
- A held cursor's rows are on its router's disk, and an advisory lock belongs to its router's stream. Those sessions are closed.
