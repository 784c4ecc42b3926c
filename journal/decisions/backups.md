# Backups

## The problem

Three copies repeat a bad `DELETE` within milliseconds, and the only consistent dump held up orders for 39 s on 444 MB. No acknowledged write may be missing before a restore's moment,
no transaction across shards may be there in part, and the newest such moment should be under 10 s old.

## What to build on

pgBackRest and WAL-G were compared from their manuals. Neither was run.

| Need | pgBackRest or WAL-G | Our own archive, and PostgreSQL's recovery |
|---|---|---|
| Only WAL that two zones hold | They are called by `archive_command`, which fires for whatever a primary has written, a deposed one too. We would have to put the gate in front | The node reads the WAL up to the gate's position |
| A moment under 10 s old | They take whole segments. `archive_timeout` would force a switch every few seconds, in every shard that has any write, and three seats would keep the padding | A chunk ends at any record. An idle shard stores only a date |
| Storage that hangs | PostgreSQL keeps WAL until the command succeeds. pgBackRest can be told to drop it | Each seat holds WAL up to a limit |
| A base backup from a replica | pgBackRest also wants to reach the primary, and our PostgreSQL has no port | The replica's node reads the files |
| One cut across shards | Each restores one server. WAL-G does more only for Greenplum, at restore points made in advance | Ours to write in either case |
| Installing | Another program on 768 nodes, outside our images and upgrades. Debian's pgBackRest here is 2.45, older than PostgreSQL 18 | Three Go libraries: minio-go, zstd and age |
| Years of use | **They have those** | The code is new |

The first three rows would have had to be built around either tool, and the cut is most of the work. So the node uses PostgreSQL's own recovery, and libraries for the plumbing.

## The archive

The primary archives WAL, because a shard has exactly one, and only it knows that nothing newer was acknowledged. A replica could, but the two would need another election.

Between two vouches, durable WAL is the same on every later primary, so two primaries may store overlapping chunks in any order. A head is true whenever it is read, since its primary dates it with a time from before a round of the gate that has passed.
It waits for a round that is due anyway: asking for one would end an idle shard's rest, and quadruple its heartbeats.

A rebuilt seat lacks older WAL. If it is elected before that is archived, it has a peer store it. Only when no seat has it does a new span begin. So within a span a hole is always a missing file,
and each chunk names the one before it.

A review of the first version found these faults. Only the first had been seen to happen.

| Fault | Cure | Test |
|---|---|---|
| After a vouch, the WAL was shorter than the archive. Nothing was stored, the head was still dated now, and a restore gave the lost rows without the new ones | A head names its system, era and key. A primary begins a new span unless those are its own, and the head ends within its history. A vouch that lost nothing costs a full backup too: nothing proves that it did | `TestARestoreHasTheHistoryOfItsMomentOnEitherSideOfAVouch` |
| A paused primary could put an old head back, which might list base backups that had expired | Each epoch has its own head, and the highest counts | `TestANodeReadsItsHeadsButNoRows` |
| Every node had the private key, and removed files by its own clock | Nodes have the public key, so heads, which hold no rows, are not encrypted. One command removes files. It counts back from the earlier of its own clock and the shard's, and records what it has removed in a file that no node writes | `TestNoOneWrongClockRemovesTooMuch` |
| An outage of the storage made a gap after 1 GB of WAL, on all busy shards together | A slot on each seat holds WAL. A rebuild's temporary slot would not do, since the next drill ends it. Each seat learns from the stored head how far to let go, and only once it has written 32 MB, so no protocol is needed. A fixed 3 GB of free disk was too little where many seats share one, so a hold also needs as much free as it holds. The base backups after a gap begin in turn | `TestAnOutageOfTheStorageLeavesNoGapThroughAFailover` |

## Base backups

| Option | Verdict |
|---|---|
| `BASE_BACKUP`, with `UPLOAD_MANIFEST` and `pg_combinebackup` for incremental ones | The first version used it. It can't be resumed, and a promotion ends it, so drills had to skip a shard meanwhile. It checks no page that looks recently changed, as noise does. A restore writes each file twice |
| The node reads the files, and takes changed pages by their LSNs | Needs no summaries, but reads all of the data each time |
| The node reads the files, and takes changed pages from PostgreSQL's summaries of the WAL | **Chosen** |

A base backup keeps `pg_control` as of a restartpoint. Any version of a page from after that will do, since the WAL has a whole image of each page at its first change. The three seats hold the same pages, so a second
seat can go on at the path and offset where the first stopped, once it has made that restartpoint too. It lists its files afterwards, so it has each that the WAL doesn't create or drop.

A replica stores a part only if it followed the asking primary all the while that it read it. The part then owes only to that primary's WAL, and the primary records it in the head after a round of the gate.
A restore writes the last such position into `pg_control` as the point of consistency. Each seat's spell has a random name for its parts, so one that goes on too long overwrites nothing.

An incremental backup takes the pages that the summaries name between its parent's restartpoint and its own, and all that follow where a relation was made or cut short. It takes every other kind of file whole, the maps of
visibility included. A seat whose summaries don't cover that stretch, as after a rebuild, takes every page. A chain ends at 14 backups, or once they add up to half of the full one.

PostgreSQL keeps all WAL that it has not summarized, and the fear was that its summarizer would stick where this project forks, prunes or copies timelines. In 18.6 it did not, through 53 failovers and a rebuild.
It does stick at a segment that is gone, so a node turns it off for that run once it lags by 2 GB. When idle it sleeps for up to 30 s, and a reload of the settings wakes it.

## Damaged files

`dev up` removes what a failed restore has made. `init` can't, since the hosts start later and elsewhere, so it first reads every file itself. That costs one machine's download of all the data before the restore
begins, which `--restore-unchecked` saves. A damaged file then leaves one shard down, and the others up.

## The cut

| Option | Verdict |
|---|---|
| Pause commits across shards, and write a restore point on each | Only those moments can be restored, each costs a stall, and one shard with no primary stops them all |
| Carry a hybrid clock on every request and into the WAL | Exact under any skew, but a cluster with no backups would pay for it on every commit |
| Stop each shard by its own clock, and mend the result from the WAL | **Chosen.** Serving is unchanged. It needs a bound on the skew |

Say that the clocks differ by at most S, and that each shard's WAL is read from S before the moment to S after it. A shard's first cut leaves out its first commit, prepare or rollback that is dated after the moment, and has all those before that.
The other records since the last of those are left out too, unless a base backup needs them. Their transactions would be rolled back, so that changes [only sequences](../bugs/restore-has-a-later-setval.md), and below a record means one of those three kinds.
A record is dated before it is written, and acknowledged after. So with true clocks, all that was acknowledged before the moment is within the cuts, and nothing that began after it.

**Whole transactions.** Every part is prepared before any commits (rule 16). Call a commit *early* if it is within its cut while a prepare of its transaction is beyond another. The planner moves a cut back
before each early commit, until none is left.

- Let t be the true time of the earliest first cut. Every record beyond a first cut was written after t. An early commit follows such a record, so it was too. So no cut moves before t, and the loop ends.
- A prepare that makes a commit early came before it, and the commit is dated no later than the moment. So the prepare is dated at most S after the moment, and was read. The commit, being after t, was read too.

Now any transaction with a commit within a cut has all its prepares within the cuts. Its remaining parts are committed, and every other prepared part is rolled back. DDL and writes to reference tables
are such transactions. The decisions are not consulted, since one may already have been dropped on a shard whose cut is later.

A part may have been prepared long before the moment, as when its shard was down, and the others committed long ago. So each chunk lists the parts that were prepared when it began, and the planner reads back to S
before the oldest one that is still open. If the backups don't reach that far, it refuses.

**Entries and sequences.** A row's entry in a global index, or its key from a sequence on shard 0, is an earlier transaction on another shard. With skew, the row can be within its cut while that is beyond.
A sweep can likewise have removed the entry of a row that another shard's cut still has. All of these were written within S of the moment. So a restored shard adds every entry that its WAL inserts or deletes there,
and moves each sequence on to its furthest value there. A spare entry costs a lookup one more shard until the next sweep. Rebuilding the indexes would have been simpler to prove, but scans every table.

**The bound.** S is 20 s. Where the archive ends, the WAL after the moment is only what there is, so a moment counts as restorable once every shard is 2 s past it. An alert fires for a clock that is far off.

`TestAnyCutsAreSettledIntoOne` tries arbitrary cuts of random histories. `dev restores` shifts each shard's moment by up to a second on real WAL. It failed within four such restores
when cuts were not moved back, and also when entries were not added. It did not notice when sequences were left behind, since frequent commits across shards pull the cuts together.
`TestRowsKeepTheirEntriesAndKeysAlthoughClocksDiffer` does.

A moment just after a gap is refused if a part that is still prepared then was prepared before the gap ended, and no shard shows how it ended.

## Causes

The proof above needs S only to know that the plan has read enough. Two wrong clocks in one shard break that bound, and [a restore was torn](../bugs/restore-depends-on-clocks.md): it had a commit whose prepare lay past the WAL that it read,
or a prepare whose commit lay before it.

| Option | Verdict |
|---|---|
| Count the parts in the transaction's name | It finds a missing part only if another is read. With an error of a minute, neither is |
| Read each span whole | Exact, but days of WAL for every plan |
| A running sum on each shard, which cancels over a whole transaction | It needs a common start, which gaps, vouches and older primaries each take away |
| Keep all the positions in the decision's row, and send them to each part | A decision must work before the shard is migrated, and DDL would send each of N shards N positions |
| Log positions, and keep their running maximum in each chunk's preface | **Chosen.** One that is missing only makes the check weaker, so releases can mix |

Before it proposes to commit, the coordinator takes its [sighting](sightings.md) of each other participant, which covers that part's prepare. The deciding shard logs those as a message, and then the decision.
Whichever router commits another part has had the decision from that shard, so its sighting there covers the decision. The part's shard logs that, and then the commit.
Each message costs one local statement and about 100 bytes of WAL, with no flush or round trip between machines. A commit on one shard pays nothing.

**Proof.** Take a place on each shard. Gather the causes before those, and then the causes before the places that these name. Call the result P. For a commit before one of the first places, the first round has the decision, or the commit follows that on its own shard.
So P is past every prepare of its transaction. A preface has the maximum of all causes before it, so P needs only the excerpts. The plan settles the cuts as above, and then requires:

1. For the last commit within each cut, P is within what was read. So each prepare of a transaction that commits within a cut was read, or lies before its excerpt and so within its cut.
2. For the start of each excerpt, every prepare that was read, or was open there, and lies before P, belongs to a transaction with a known end: a rollback, or a commit that was read and is within a cut.

Let T have a commit within a cut. If any such commit was read, then by 1 every prepare of T beyond a cut was read too, and the retreat would have dropped that commit. So all its prepares are within the cuts, and those still open are committed.
Otherwise its commits within the cuts all lie before the excerpts. By 1 and 2, none of its prepares was read or is open, so every part had committed before its excerpt. If T has no commit within a cut, all its parts are rolled back. No step uses a date.

If either fails, the plan reads twice as far on both sides, and tries again. It refuses if P is past the end of a shard's backups, or once it has read everything. With clocks within S, both hold at the first try, but for a moment within S of the backups' end.

**Vouches.** A cause is an epoch and a position. One that a vouch has lost counts as the end of what the shard kept of that epoch, so the tear that the operator accepted bars no later moment.
That needs the new epoch to be above the lost ones, which a vouch ensures for those that its router knows of. Otherwise restores are refused until the shard has passed that epoch.

### Anchors

A span's base backups have commits whose causes are in none of its WAL. So once the first head is stored, the primary names the span in its status. A router that sees this asks it how many shards have joined,
asks each of those for a position that has passed its gate, and sends them back. The next head keeps them as the span's *anchor*, and a plan counts that among the causes before every excerpt of the span.

**Proof.** Let a commit, or a decision, lie before the span's WAL. All its transaction's prepares had passed their gates before it was written, and so before the router asked. Every later primary of those shards has them.
So the anchor is past each, which is all that the proof above needs of P. It doesn't matter when the anchor comes, or from which router.

A late anchor only proves less: a moment is refused if a part that was prepared before the anchor has no end within the cuts. So the router asks all shards at once, and one that is down delays no other's position.
A span with no anchor yet offers its moments only to a restore of that shard alone. A cluster of one shard needs none.

**What it can't see.** Releases up to 0.4.0 ask for no anchor, and drop both fields from a head that they store. A plan then has only the causes of the shard's earlier spans. Releases up to 0.3.1 log no causes at all.
For those commits the bound S is still all there is.

## A new identity

A restored shard is founded like an empty one, by whichever seat wins the first election, and the other two copy it. Its log is reset to the founding epoch, so elections need to know nothing of restores.
It gets a new system identifier, so that no disk of the old cluster passes for its own, and a new secret. Tokens carry the cluster's name, which is new. Positions in the change stream don't, so it begins an era.
The first version only moved its WAL on, by 4 GB for each second since 2025, which left it below the positions that a vouch had given. That was kept beside the era at first, until a restored shard's
primaries each took a page that was used again for a lost write: the position had 58 bits, and ran into the flags of the [ledger](ledger.md). The WAL now moves on by a terabyte or two.

## One shard

A scratch server needs no cut across shards. A part that was prepared at the moment is committed if the shard's own later WAL commits it.

A shard that has lost all three disks goes on as itself, so it keeps its system identifier. Its first seat restores the data as if an old disk had turned up, and then takes a vouch, which does all that a loss calls for.
Founding it by a charter would have needed a new way to win an election. Only the first seat may, since two restores would give different logs the same positions. The data's epoch is 100 above any that is known,
so a lost disk that returns doesn't outrank it. Its prepared parts can't be left to the routers: the change stream's slot waits for them, and the other shards may have dropped the decisions.
So a part is committed if the shard's own decision says so, or another shard's archive has its commit.

## Pacing

A lightly loaded node has one thread. Compressing a file of 8 MB in one go made its requests wait, so files are compressed in frames of 256 KB, with a rest after each. That is four times as long as the work
while the shard is being written, and as long as the work otherwise.

## Restores under faults

`zoneproof dev restores` first loses acknowledged writes by a vouch for an old disk. It then runs a sale on four shards, beside transfers and DDL across shards, through drills, the loss of a zone, a rebuilt seat and a vouch for rebooted seats.
One run on a busy machine had 40,257 requests, 4,159 transfers and 30 failovers. All 50 restores to random moments agreed with what the clients were told, as did 10 more with skewed clocks.
The vouches left gaps of 8.5 and 6.8 s, whose middles were refused. Otherwise the newest restorable moment was never over 5.6 s old, against a target of 10 s: met.

The first run with vouches failed: a restore took the vouch's mark in a global index for a damaged entry. No run has moved rows between shards, since nothing does that yet.

## Measurements

`scripts/time-backups` made these on a quiet machine of 32 cores with one disk, with encrypted backups in a folder. `pg_basebackup` read a replica of the same cluster.

**A sale** of 8,000 requests a second on four shards, for 10 s. The CPU is the whole cluster's.

| | CPU | p99 |
|---|---|---|
| No archiving, twice | 121.4 and 122.2 s | 19.5 and 18.1 ms |
| `archive_command` with `cp` and `sync` | 119.0 and 120.2 s | 16.8 and 18.8 ms |
| Our archive and PostgreSQL's summaries | 124.9 and 125.2 s | 21.3 and 65.2 ms |
| The same, after a load of 1 GB | 123.3 s | 30.1 ms |
| During our full base backups | 134.7 s | 24.1 ms |
| During `pg_basebackup` with zstd | 192.3 s | 41.3 ms |

| Target | Result |
|---|---|
| Archiving costs under 5% of CPU | 2.7%: met |
| The p99 is at most doubled during a base backup | 1.3 times that with no archiving: met, in one run. But one of three runs with only our archive had 3.5 times, and the cause is not known |

**A restore** of one shard to a moment after 1% of its pages had changed. PostgreSQL's own is `cp` of a plain base backup, or `zstd` and `tar` of a packed one, then a sync and replay with `restore_command`. It makes one copy.

| Data | Our first copy | All three | Plain | Packed |
|---|---|---|---|---|
| 2 GB, twice | 4.3 and 4.0 s | 10.4 and 10.1 s | 1.4 and 1.5 s | 4.0 and 4.0 s |
| 5 GB, twice | 16.5 and 16.4 s | 38.6 and 32.5 s | 4.0 and 3.9 s | 10.2 and 11.4 s |

The target, no slower for a shard of 10 GB, is **missed**. Two loads of 10 GB ended with no primary that took writes, perhaps since three copies and their WAL filled the 79 GB of disk, so that size was not timed.
Three loads of about 3 GB then ran at 35 to 44 MB/s, against 34 to 43 MB/s on release 0.2.0 with no backups. Three seats used six to ten times the data on either build, mostly for change logs. One run, on a noisy host, had a failover
and a write that was unanswered after 6 s, which is not explained. Under those loads the newest restorable moment was 9, 11 and 17 s old, so the target of 10 s is **missed** there.
In the run of 5 GB, our full backup was one that the load had set off, and seems to have begun during the vacuum. Our restore would then have replayed more WAL than PostgreSQL's. The run of 2 GB waited that one out.
A shard serves only once a second seat has copied the first, which takes as long again. To save that, the seats would have to restore side by side and end with the same bytes.

**An incremental backup** after 1% of pages had changed, with a target of under 5% of a full one. On 2 GB it stored 4 MB against 426 MB, or 1%: met. `pg_basebackup`, uncompressed, stored 24 MB against 2,065 MB.
In the run of 5 GB it stored 702 MB, probably since it also had the rest of that vacuum. By time it is missed on 2 GB, with 4.0 s against 37.9 s, since `zoneproof backup` waits about that long for the backup's end to be restorable.
Our full backup rests as it works, and `pg_basebackup` took 5.5 s, or 8.7 s with zstd.
