# The order of commits across shards

## The problem

The shards of a two-phase commit finish their parts at different moments. In 0.1.0 nothing hid that. With 15 ms on one router's link
to one shard, six clients that locked a row on shard 0 and then added to a counter on shard 1 kept 33 to 37 of 48 increments, for every
kind of lock. Beside six writers of transfers, up to 7 of 25 sums were off, and 22 of 25 when the query read two tables in two steps.

A transaction on one shard must pay nothing for the cure, and a lost router's prepared transaction must not stall other keys.

## Later requests (rule 19)

| Option | Verdict |
|---|---|
| Finish first where the rows are, and last where the locks are | Two shards can each have both. A reader takes no lock at all |
| Commit, but withhold replies that may have seen it until every shard has | A fourth round, and a new primary would not know what to withhold |
| Ask the deciding shard, and go on if nothing is decided | Spares the wait for a lost router. But a session's lock can be freed before the decision, and the read would depend on a second shard |
| Wait for every part that was prepared earlier | A lost router would stall whole shards |
| Wait for the earlier parts that share a key | Chosen |

The keys are in the prepared transaction's name, so PostgreSQL carries them through a failover with no table and no further write.
Up to 16 keys have 32 bits each, and more count as every key. All unsharded tables count as one key. DDL counts as that key alone, since its
table locks and the catalog's version already order it, and it would otherwise hold up every checkout.
A trigger that may change its row's key, and code that computes one, count as every key.

The price of counting every key shows if the deciding shard has no quorum. At first the transaction's other shards then refused every request, where 0.1.0
locked only its rows. Two things now narrow a part's footprint, and each errs only by leaving it too large.

- **Its own keys.** Past 16, the router lists up to 262,144, and sends each shard its share with the request to prepare. A name has no room for them, so a new primary counts every key again.
- **Its tables.** The router could have put them in the name, but it knows no foreign key that only checks, and nothing of dynamic SQL. PostgreSQL keeps a part's locks through a failover, and
  no row changes without a lock on its table. So the primary reads them, once a part is 50 ms old and holds up a request. It adds the tables through which a statement reads those
  without naming them: partitions, parents, and the other end of a foreign key. A request names the tables that the router reached through its views, triggers, policies, cascades and functions. It
  counts as using all if the router could not follow something, or found more than eight. Names are compared only within one version of the catalog, and a part with DDL is not narrowed.

Requests that still overlap an unsettled part are refused at once, so that pools don't fill.

**Proof.** Say that a client has seen an effect of T, or holds a lock that T held until its commit. Then T was decided, so each of its parts was
prepared, and was entered in its primary's order before the router heard so. A new primary enters all prepared parts before it runs any request.
So a request that the client sends afterwards finds T's part on its shard either finished or entered. If it can touch a row that T
changed, their footprints overlap, and it waits until the part is finished. Its snapshot comes after that.

Four cases need more.

- **A part that only holds a lock** would lose it with its router or its primary, while the commit was still on its way elsewhere. So a part with an
  advisory or table lock is prepared like one that wrote. PostgreSQL keeps a prepared transaction's locks through a failover.
  If nothing was written, the lock has protected only reads, and it is enough that the part's end passes the gate.
- **A session's lock** is on another backend, and can't be prepared. So such a session always commits in two phases, and confirms its locks between them. Whoever
  gets one later finds the parts prepared. A request that was already waiting for the lock on shard 0 has not waited for them, so that
  node frees a session's locks only once the parts there are finished.
- **A snapshot that lasts**, as under `REPEATABLE READ`, serves keys that are not known yet, so it waits for every earlier part. This was first
  overlooked, and a test then missed a commit in its first round. Failing a later statement with 40001 would spare the wait, but one with no known key could then fail for ever.
- **A deferred trigger** reads during `PREPARE`. That can't wait for prepared parts, or two transactions that prepare on the same shards would wait for each other. So an empty request waits first.

A request waits as it arrives, and one with several keys again once it has a backend. [Later commits wait](../bugs/request-overtaken-by-a-commit.md) for the parts that overtake it after that, [whatever its keys](../bugs/lookup-overtaken-by-a-commit.md).
The table locks that every read takes are not prepared: a transaction that only read a second shard would pay for two phases.

## One statement (rule 20)

| Option | Verdict |
|---|---|
| Validate and read again | Cheap, but under steady transfers some commit always races, and a long statement never passes |
| Hold back prepares, or commits, on all shards at once | A commit that has landed on one shard must be let through on the others. Two readers then wait for each other's holds |
| Stamps from the routers' clocks | The right answer would depend on clocks |
| Validate first, and else agree on a stamp, as in Skeen's ordering of multicasts | Chosen |

Only the chosen one was built. Each primary has a counter, its clock. A part that is prepared proposes the next value, and the commit's stamp is the highest proposal.
A statement asks each primary for a hold, and its stamp is the highest of their clocks. A primary raises its clock to every stamp that it hears. It takes the
snapshot once the commits up to the statement's stamp are finished there, and keeps later ones back until then.

**Proof, with no hold.** Each primary reports how many commits it has begun, after the snapshot. Say that every count is the one that the router knew before it
sent anything. Then a commit that some snapshot sees had begun by that time, so by rule 19 every other snapshot sees it too.

**Proof, with holds.** Let the statement's stamp be R, and take a commit with stamp T.

- If T > R, a primary that had heard T before the hold would have made R at least T. So each hears it later, and keeps it back. No snapshot sees it.
- If T ≤ R, each of its parts proposed at most R, and so was prepared before its primary heard R. The primary waits for it. Every snapshot sees it.
- A statement waits only for stamps up to its own, and a commit only for lower ones. So no cycle forms.

That needs every commit to have a stamp, and clocks that never fall. A commit that another router settles has none, and a new primary's clock starts afresh.
So a round with no hold comes first, and by rule 19 waits for all that was partly committed before it. The cut counts only if no primary's epoch, nor
its number of unstamped commits, has changed since before that round. A primary that fails over after its snapshot could still give a low stamp, but the rows
of that snapshot then never pass its gate.

A commit breaks a hold that has lasted 50 ms, so a silent shard stalls no other for longer. The statement then tries again, with up to a second.

## Getting PostgreSQL to take the snapshot then

| Statement | How |
|---|---|
| `SELECT` | `Bind` takes it, and `Execute` can come at any time |
| `UPDATE`, `DELETE`, `INSERT ... SELECT`, `COPY` | They take it only as they run. Run at once on all shards, two would deadlock. Run in order, they would hold commits back for as long as they take. So a condition is added that waits for a lock of the node's |
| A query of several steps, alone | It runs as `REPEATABLE READ` |
| The same in a block | A second backend was built first, but can't see the transaction's own writes. So each step is a cursor that a stable function opens, which gives it the snapshot of the portal that calls that function |

A cut needs a backend on every shard at once. Sixty such statements, from two routers that each reached another shard first, filled both shards and all failed
as overloaded. So a statement gets its lowest shard's backend before it asks for the others. That left statements that begin on different shards: all sixty
failed again. Taking every backend in order would cost a round trip for each shard. So a statement that has waited half a second for one gives back the others, and only then goes in order.
It then never waits while it holds a higher shard's, unless earlier statements of its transaction do.

## Suspended parts

A part [may be slow to prepare](../bugs/slow-commit-taken-for-orphan.md). Its commit would then hold up the readers of its keys on its other shards. So after a second the router has the primaries **set its parts aside**: take them out of their orders. Once all are prepared it has each
entered again, with a new stamp, and it aborts if any can't be.

**Why rules 16, 19 and 20 still hold.** Rule 16 never depended on when a part is announced. Only the coordinator proposes to commit, and only after every part is back, so nobody can have seen any of a transaction
while a part is aside. The proofs in [commit order](commit-order.md) use only that every part is in its primary's order before any commits, and that the stamp is at least each part's proposal. Both are true of the second entry.

## Cost

    go test ./internal/scenario -run - -bench AcrossShards -benchtime 1.5s

Mean milliseconds for one client on four shards. Both releases ran at the same time, once, on a machine that other work kept at a load of about 50,
where each pass through the gate took several milliseconds. Differences of a fifth are noise.

| Statement | 0.1.0, alone | Now, alone | 0.1.0, beside six writers | Now, beside six writers |
|---|---|---|---|---|
| Read one key | 2.4 | 2.5 | 9.4 | 10.2 |
| Write one key | 4.0 | 4.1 | 9.7 | 10.3 |
| Transfer between two keys | 13.5 | 13.4 | 48 | 38 |
| Sum of all shards | 2.7 | 3.2 | 17 | 70 |
| Rows of all shards | 4.0 | 4.8 | 18 | 82 |
| Query of two steps | 7.4 | 13.0 | 49 | 139 |
| `UPDATE` on all shards | 7.3 | 12.4 | 36 | 126 |

Beside the sums, the writers committed 157 transfers a second in 0.1.0, and 178 now. A statement that races with transfers takes about as long as two of them, since it
waits once for rule 19 and once under its hold.

In four cuts of a zone whose router was committing across three shards, the longest read of that commit's own keys took 0.35 to 0.45 s, and the longest write
of other keys 0.04 to 0.37 s. In 0.1.0 the latter took 0.06 to 0.79 s. Both include the failovers of that zone's primaries.
