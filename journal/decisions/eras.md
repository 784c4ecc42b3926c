# Eras: keeping what a vouch has lost from coming back

A vouch for an old disk can lose epochs, whose numbers are then given again. The absent seat [could then bring a lost epoch back](../bugs/vouch-gives-an-epoch-again.md).
This entry proves the part of [rule 10](../../docs/architecture.md#elections) that prevents it. The bug's entry lists the tests.

## Options

| Option | Against |
|---|---|
| Skip many epochs at each vouch | Each costs a history file and a replica's round trip, and no number is enough |
| Compare the last segment as a replica starts to follow | It doesn't keep the lost epoch from winning |
| Count the absent seat as empty after any vouch | The usual vouch loses nothing, and would cost a whole copy and the global indexes |
| Save one era for each seat, once it has caught up | A crash between the WAL and that save leaves new WAL under the old era |
| Give vouches random ids, and refuse when neither of two knows the other | It needs no clock, but two true vouches could then stop a shard that has lost nothing |
| **Put the era before the epoch, and find it from the epoch** | A new file, and more in the mark and in every heartbeat |

Only the last was built. `election/era.go` has it.

## The design

A vouch that stands in for a silent or emptied seat gets an id: one more than its seat knows of, or its clock if that is higher. Heartbeats spread the highest id. A seat that learns of one stops its task, and saves it before it goes on.
It doesn't follow, feed, vote for or count the vote of a seat with a lower one. So elections are really held in pairs of a vouch and an epoch.

An *era* is a vouch's id with the first epoch that a log has under it. Each seat saves a list of its log's eras. A winner adds its own before its promotion, and a replica saves its leader's before it takes WAL.
A position's era is looked up by its epoch, so it changes at the same instant as the WAL, and `wal.Position` stays as it was.

A log is *stray* if the leader's list gives its last epoch another era. PostgreSQL would take two timelines of one number for the same, so such a log neither follows nor rewinds. Its copy reuses no page, and no unfinished copy of another era.
The seat first saves the leader's list as one that holds from the leader's epoch on. If its own log ends in an epoch of that very number, it forces one more election, so that the old data can be told from the new.

## Proof

After the last vouch, faults are again those of [the election's proof](election.md#proof).

1. **A pair has one primary.** A vote that a disk has forgotten was cast under an earlier id than the one which its seat saved before the vouch proved it. A vouch takes no new id only if its seat was proven anyway,
   or has heard both peers and follows in the highest epoch that they know. The mark holds the id, so a disk from before it counts as old.
2. **Lists are true.** A seat replaces its list only with one that agrees about its last epoch. An era names one election, so the two then agree about all earlier epochs too. Otherwise the list changes with the copy.
3. **A write that is confirmed after the vouch is in every later primary.** Two seats hold it, and have saved its pair. Every quorum has one of them. So a primary of a higher pair was elected after they acknowledged it, and has it by induction.
   A log whose position is no lower came from such a primary, or from the write's own. A lost epoch is of a lower pair, whatever its number.
4. **A replica follows only on its leader's WAL.** Its last record and the leader's history speak of the same pair, and so of one primary's log. A leader feeds only a peer that it has heard to save its vouch.

If every vouch is true, pairs rise just as epochs do, so nothing depends on a clock.

## Tokens

Routers know no eras. One that had sent nothing to a paused primary still believed in it after the vouch, and dropped each new token as settled, since its position was below the lost ones. A replica then answered without the write.

Now a router pings the primary whenever another seat's link, role or epoch changes, and calls nothing settled until it answers. Nor does it while another seat takes writes and that primary doesn't.
`TestAnAbsentPrimarySettlesNoPositionOfItsSuccessors` has both. An era in the token would need no such sign, but release 0.2.0 could not read it.

## Limits

- A router that has heard nothing of any of the three seats since before the disks were replaced, not even the end of a link, can still drop such a token.
- If a vouch is for a disk that knows nothing of an earlier vouch, and [no router does](sightings.md#vouches-and-clocks), only the clock puts it after that one. Its machine's clock must not be behind the earlier id. [The change stream](stream-eras.md) assumes the same.
- Release 0.2.0 keeps no eras. A list is dropped when that release saves the seat's state, leads it or votes for it, since a list that is too old would lose confirmed writes. A position with no era compares by its epoch, as before.
  A leader begins a list again once both replicas run this release.
- The list describes the data beside it. Putting a lost era's `postgres` folder under a later `seat-eras.json` defeats it.
- A list has six eras. A seat that has missed that many takes a copy, even if nothing was lost.

**Cost.** One more synced file at a node's first save, and when the vouch or the list changes. A true vouch costs the absent seat no copy and no election.
