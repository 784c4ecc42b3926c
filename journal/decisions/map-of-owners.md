# The map of owners

## The problem

Routers and nodes read a key's shard from the topology, once. For [rows to move](steps.md), each request had to stay right while its router, its shard and that shard's replicas each knew of a different step.
The only check was of a stream's first key, and its refusal was sent again to the same shard for 10 s. The ordinary read and write could afford 2% more, and no round trip.

Rules 29 to 33 and 35 of the [architecture](../../docs/architecture.md#moving-rows) are the result. A model of one slice on three shards gave the first five. It had no statement with several keys, no door and no vouch.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the map lives | In each shard, changed by the step's own commit | In the topology: no commit is atomic with that, and it needs the control plane |
| How routers learn it | Nodes send it on the link, ahead of their replies | A tenure in each reply, and a call to fetch the map. That costs a round trip after each refusal, and each session must then wait for its router to catch up |
| Which hashes a request names | All of its statement's, listed up to 1,024 | The lowest and highest on its own shard, which is wrong: see below |
| How a primary checks | In memory, since it finishes every step itself | A row, which would bring back the check that steady transactions skip |
| How a replica checks | A sequence that each step raises beforehand, and the row only if that is ahead | A constant. In 2,885 of 7,210 racing reads, one lagged a row of its own commit |
| How the guard follows a step | It takes and frees a lock, which brings in the new constant | Reading the row: a `REPEATABLE READ` writer can't see it, and so would fail at every step |
| Advisory locks | They stay with the founding ranges | Moving them would need a recall (rule 28) in each step |

## Proofs

**A router's map is whole (rule 29).** Call a set of steps closed if, with each step, it has all earlier steps of both its shards. Applying a closed set to the founding map gives a whole map, and each shard's tenure says which of its steps are in it.
A step leaves both shards with a closed set, since `hand_over` takes a whole map that has both their tenures. The union of closed sets is closed, and taking each shard's highest tenure forms just that union.

**A request sees the rows that its router expects (rule 31).** Its snapshot is of some tenure between the node's two checks. The first check requires the shard to have reached the request's tenure.
Together they show that no step since that tenure has moved a named hash. So in the snapshot the shard has exactly those named rows that the router's map gives it. All of a statement's requests use one map, so each row is seen once.

- A write takes further snapshots, but no step that concerns it commits before it ends (rule 30). A request that only reads is not held. So if a commit comes with it, the second check comes before that.
- A primary marks a slice as in doubt before `COMMIT PREPARED`, and clears that once it has read the map again. A check that meets the mark reads the map itself.
- A primary that lacks the request's tenure has that one step prepared. A lone key that it owns now, and that the later map gives it too, is not in that step. Other requests wait.
- A replica's backend reads the sequence after its snapshot. The step's `setval` precedes its commit in the WAL, so the value is no lower than any tenure that the snapshot shows.
- A cut has a step whole or not at all (rule 20). So a statement that sends one text to every shard of a cut needs no tenure. A lookup on primaries treats a step as it does any commit across shards (rule 21), and starts over if an index's shard has had one.
  A merged query that may keep a step of its own to some shards names every hash.

**Replicas show a session its own past (rule 32).** Suppose that the session has seen a row on shard B, after a step from A. Its router heard of that step first. Any later router either knows B's tenure from the token or the bookmark, or uses primaries.
One that knows it sends the key to B, whose replica waits for the session's position, or to a later owner, whose replica must have the step that brought the row. An entry leaves a token after 5 s, by when A's fresh replicas have the step too (rule 3).

**A lookup on replicas misses no row (rule 33).** The map's steps are 5 s old, so every fresh replica of the index has their entries, which name each row's owner under that map. A later step adds an entry, and the old one stays for 5 s more.
So the lookup either reads the old owner in the old tenure, or meets a shard that has the later step, and is refused.

**A vouch leaves no row twice (rule 35).** Shards that lost nothing keep their ranges. A router reads each map only after that shard's open steps have ended, so it misses none whose other part is lost.
What is left belongs to the doubted shards. If two of those claim a hash, the later owner has the higher tenure, since the other stopped before the step that gave it away. Routers go to those shards in one order, and stop at one that is no longer in doubt, so one result wins.
Its tenures are a million higher, so that routers drop what they remember of lost steps.

**Until then it serves no row that it has given away.** A step raises its source's `tenure_bound`, and copies nothing until all three seats have flushed that. Each then has all earlier steps too.
A seat that is proven without a vouch still has that WAL, and so has the winner of an election that it took part in. If that winner's bound is not above its tenure, it has therefore lost no step as a source.

Every shard also stores a row before the cluster's first move is stored. Only a vouch or a restore can lose it, and both begin an era. So a shard with neither row nor era shows that there had been no step when it was asked.
A router asks after it has seen the vouched shard lead, which takes no step while in doubt, and heeds the answer only in that epoch.

## Cost

No request gains a round trip or a statement. In a loop of a million calls, a replica's check took 0.2 to 0.3 µs, once for each pipeline, and the guard's lock as much for each row written.

Three clusters of two shards then ran `pgbench` on the same four cores of a busy machine: one without the map, one with it and its holds, and one after eight moves. These are medians of the CPU for a request, as a share of the first cluster's, with quartiles.

| Method | Request | With the map | After the moves |
|---|---|---|---|
| All at once, at a fixed rate, 14 rounds | Read on a primary | 0.97 (0.96–1.00) | 0.97 (0.95–0.98) |
| | Read on a replica | 0.96 (0.93–0.98) | 0.97 (0.93–0.99) |
| | Update | 0.96 (0.92–1.00) | 0.94 (0.92–0.97) |
| In turn, with 16 clients at full speed, 10 to 12 rounds | Read on a primary | 1.04 (1.00–1.14) | 1.12 (0.97–1.17) |
| | Read on a replica | 0.96 (0.91–1.12) | 1.05 (0.86–1.14) |
| | Update | 0.96 (0.84–1.21) | 1.06 (0.94–1.22) |

The map makes nothing quicker, so even the steadier method is out by about 4%. It shows no cost, but is too coarse to prove 2%.

Nineteen kinds of statement also ran for 150 s under constant moves, while routers and nodes were paused, cut off and killed 44 times. None of about 28,000 runs gave a wrong answer.
With the flag `-scattered`, the differential tests give each shard several ranges first, and all pass.

## Limits of a vouch

- A vouch that loses a target's part loses the slice's rows, however old they were, once their [consignment](consignments.md) is gone. Only a backup has them then. So `status` first asks the waiting seat for its disk's tenure, and the sources for what they have given since.
- If every seat of the election needed a vouch, and every other running shard has had one too, the shard [waits for all](../bugs/false-vouch-serves-moved-rows.md) even if no rows have ever moved.
- If both shards lose the cluster's very first step, restart the routers that were running then.

## Wrong guesses

- **Naming only the hashes on the request's own shard.** Each shard gets the whole text of `WHERE k IN (1, 2)`. If key 1 moves to key 2's shard, a lagging replica of the source and a fresh one of the target both return it, and neither would refuse.
- **That a keyless write needs no tenure.** A part that has changed nothing ends early, so a step could bring rows to it from a shard that has yet to run. Only a write on a cut is exempt.
- **That a shard owns any lone key that a request names.** A merged query names its key on shard 0 too, where it reads an unsharded table. A differential test caught that.
- **That a shard's own `shard_of` can filter an `INSERT ... SELECT`.** An open transaction may have the old constant, and would drop rows. The router writes its ranges into the text.
- **That a `COPY` can name every hash.** At two steps a second, 16% of small ones failed. Listing their keys left 2%, and 16% of those with 2,000 rows. While rows move, one now keeps steps out before it deals its first.
- **That only writers need outlast a step.** A key that moved away and back lost a serializable reader's predicate locks, which allowed write skew. A check at the commit could be overtaken, so such reads now count as writes.
- **That a tame write stores only the keys that it names.** A foreign key's `SET DEFAULT` left a row on a shard that had just lost its new key.
- **That a row's text is the row.** An `xml` value lost its declaration, and `a & (b & c)` became another `tsquery`. The first now travels exactly, and the second stops the move.
- **That an upgrade to 0.2.0 would halt by itself after a move.** Its nodes report such a shard as whole, and serve none of it. Nothing is lost, and it serves again on this release. Hosts now tell each image's release.
- **That spare entries do a restore no harm.** It adds all that a shard's WAL has near the moment, and those that a step had taken away made later steps fail. With skew, an entry can also be only in the WAL of a shard that doesn't own it.
  So a restore keeps only a shard's own, and marks its indexes as a vouch does if it finds a step. Routing them to their owners would need each node to read other shards' WAL.
