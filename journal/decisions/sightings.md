# Sightings: what routers have seen of a shard's log

A seat's mark shows that its disk is old, and a reboot takes the mark away. The other two seats make up for one such disk. With two or three, nothing in the shard
[knew better](../bugs/old-disks-were-believed.md). Every acknowledgement passes through a router, though. This entry proves the part of [rule 10](../../docs/architecture.md#elections) that uses that.

## Options

| Option | Against |
|---|---|
| Ask for a vouch whenever two seats have rebooted | Every power cut would stop every shard, and the operator knows no more than the seats do |
| Have a winner ask the routers before it serves | A failover would wait for routers, and for a dead one until some timeout |
| Let the router that knows better refuse the shard | The other routers would go on, and so would that one after a restart |
| Compare epochs alone | Three old disks elect the lost epoch's number again |
| **The router tells each primary, and the seats keep the verdict** | A file on each router, and a number in the seats' state |

## The design

A *term* is a vouch's id, an epoch, and a random nonce that its primary draws. A *sighting* is a term and a position that has passed that primary's gate.
A router keeps one for each shard, raises it with each reply before the client hears, and saves it once a second.

It sends its sighting to each primary that it turns to, ahead of any request on that link. The node judges it before it reads the next frame, so a failover gains no round trip.
If the log holds it, the answer is the primary's own sighting, which replaces the router's. A log *lacks* a sighting in these cases:

- Its vouch is later than the primary's.
- Under the same vouch, the primary's history has no such epoch, or ends it sooner.
- Under the same vouch, the seat has led that epoch, or heard it led, with another nonce. It remembers 256 terms, while it runs.

Such a primary goes off duty at once, and asks for one more round of the gate. If that passes, the shard is *refuted*. The primary sets `Due`, one more than the sighting's vouch, and heartbeats spread the highest.
A seat whose vouch is below `Due` saves that, counts as having lost data, and neither votes nor follows. So the shard stands just where it would if the marks had survived, and the usual vouch for lost data ends that.
That vouch's id is at least `Due`.

## Proof

**No false alarm.** Suppose that no write has been lost since the last vouch, and that a round which began after the sighting came has passed.

1. By point 5 of [the election's proof](election.md#proof), no later primary had been elected when the sighting came. A primary of a later vouch is one, since two seats had saved its id, and neither works with a lower.
   So the sighting is of this term or an earlier one.
2. If its vouch is earlier, it is not judged. That covers `restore-shard`, which is a vouch. A restored cluster has another name, and a router ignores another cluster's file.
3. Under one vouch an epoch has one primary, and so one nonce. By point 3 of that proof, this log has all that an earlier primary's gate passed. Its own gate's position never falls.
4. A router counts a position only for the epoch that its stream named, or that its answer names. A replica's positions never count.

A deposed primary may lack a sighting, but passes no round. It only stops sooner.

Release 0.2.0 gives its vouches no id. So a router drops its sighting when it turns to a primary with no nonce, and a seat judges no epoch from before the last that 0.2.0 saved there.
Earlier releases ignore `Due`, but understand a seat that has lost data. So two upgraded seats stop the shard, and one only stops itself.

**A router that knows is served nothing.** Its sighting covers all that it has told clients, and is replaced only by one whose log holds it, or that follows a vouch. Its requests follow the sighting on the link, and find the primary off duty.

**Nor is any other, one round later.** The primary's task ends, and its next heartbeat stops the others. If it dies first, the router still has its sighting, and gives it to the successor.

## After the vouch

The refuted primary has made WAL durable that the lost history never had, and nobody knows where the two part. So the new era starts at the beginning of the log.
Every consumer gets 72000, and the stream waits for `changes restart`. For the same reason, no seat of that election counts as one that needed no vouch (rule 35).

## Vouches and clocks

A vouch for a disk that has lost an earlier vouch was ordered after it only by its machine's clock. Now the operator's router names the last id that it knows, and the new one is higher.
If only another router knows it, that one refutes the shard, and the next vouch is high enough.

## The archive (rule 24)

A head now has a checksum of the WAL in its last page. The next chunk starts with that page, so whoever stores it compares the two. A primary also continues no head that ends past its own durable position.
An earlier primary stored only durable WAL, so a sound log passes both tests. A log that has gone back either ends before the head, or has other bytes there, and begins a new span.
The checksum is empty if the head ends just at a page's start, and absent if an earlier release stored it.

The archive doesn't refute the shard. A copy of a cluster that was given the same place for its backups could otherwise stop the original.

## Limits

- Some router must know. If all have lost their files, or go back with the nodes, the old disks are believed. A router that is killed forgets its last second.
- Other routers are served until one that knows reaches the primary. Replicas answer until then too.
- That router may come so late that the new log is longer in the lost epoch's number, and a later epoch has begun. The leader then knows the difference only if it has run since.
- It takes this release on that router and on the primaries before and after.
