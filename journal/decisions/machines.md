# Machines that come and go

**The problem.** Routers and the control plane were fixed at `init`. In a trial, a zone was rebuilt at new addresses and then another was lost: etcd had no quorum, and the new seats had no notary.
A new machine got no seats, and `control shard add` used up the spares in silence.

## A retired router

| Option | Result |
|---|---|
| Delete its entry | Indexes shift or are used again. Sessions' ids, transactions' ids and pledges carry them |
| A new field, `Gone` | Release 0.3.1 drops it, so its digest of the topology differs. It would need a new format, which ends rollbacks and needs every host upgraded |
| **It is retired if its machine is retiring and its zone has another** | Kept. No format changes, and 0.3.1 just goes on trying it. The machine stays listed, but is hidden and not probed |

**Rule 27 needs no new proof.** It needs one process behind each notary's name and address, and an index is only ever appended or brought back at its own address, under the same lock. A pledge keeps the notaries that it was made with.
A retired one answers with its true nonce or not at all, as a paused router does. Retiring half of a standing pledge's notaries costs what [losing them](pledges.md#limits) does. So a host stops its router only once another in that zone is ready.

A retired router may still have clients, whom `pg_stat_activity` must list, but is more likely dead. Asking it as any other would cost each such query a second for ever. It gets 200 ms to accept, and is not named as silent.

**Doors** ask for the list when a router's status has a newer version. To send it unasked would end the links of 0.3.1's doors. They don't store it, since their folder is read-only. A folder's own address for a router wins, as it may be a tunnel's.

## The control plane

The proposal was to change the entry and empty all of etcd. That loses the added shards' keys, and the two other members' settings still name the old address. So the active instance removes the member and adds the new one, which etcd refuses if it would cost the quorum.
An old instance that returns has the same name, and could win an election where no command finds it. It stops once the topology lists another address than its folder does.

## Spreading

| Option | Result |
|---|---|
| Always move seats off a machine that has more than its room | `--room` only ever bounded replacements, so an upgrade would have moved seats unasked |
| A target in the topology | A new format, as above |
| **A flag in etcd, and a step that only looks at the present** | Kept. A lost flag stops the spreading and nothing else |

A seat moves only if the target is then less full than the source was, so none moves back. A property test draws rooms and checks that, and another checks the margin against the moves that a loss really starts.

**Pace.** Two copies of 100 MB a second would take 17 hours for 12 TB. A silent machine's seats are lost already, so they now move to all of the zone's machines at once.
A live seat's move takes a good copy away, so those stay at two.

### The slope

Six shards ran on 8 cores, under a checked sale of 1,000 requests a second. Zone c was lost and rebuilt on 2, 3 and 6 new hosts, in another order in each run. One machine of each other zone had all the sources.
The time is from `machine retire` to the last move's end. A copy's is from its node's log, but for the first run on the disk. Rows had a fill factor of 10, to keep the load's WAL small.

| Data | New machines | A copy | The zone | Longest checkout |
|---|---|---|---|---|
| In memory, 14 MB a seat, three runs | 6 | 0.2 to 0.5 s | 3.3 to 4.0 s | 32 to 112 ms |
| In memory, 265 MB | 2 | 0.7 to 2.0 s | 12.9 to 14.3 s | 25 to 37 ms |
| | 3 | 1.1 to 2.3 s | 9.3 to 10.2 s | 40 to 51 ms |
| | 6 | 1.7 to 2.4 s | 5.8 to 6.0 s | 50 to 80 ms |
| On one busy disk, 120 to 140 MB, three runs | 2 | 0.9 to 2.0 s | 12.6 to 17.9 s | 0.13 to 2.7 s |
| | 3 | 1.1 to 2.0 s | 8.6 to 12.9 s | 0.06 to 1.3 s |
| | 6 | 1.1 to 2.5 s | 5.7 to 7.5 s | 0.12 to 0.18 s |

With no copy, the longest checkout was 7 to 100 ms. So a round of moves costs 3 to 4 s, mostly in surveys. In memory, each of six copies at once then goes at 120 MB a second or more. The rounds fall as machines are added.
At 100 MB a second, 256 seats of 47 GB take 7 rounds of 8 minutes on 37 machines. No real network or separate disk has been measured.

The first run on the disk harmed the sale: beside the stalls above, 76 attempts got 40001. All three zones and other programs shared that disk, which may have been nearly full, and the rows had just been loaded. Later runs waited 5 s longer after a vacuum, and no attempt failed, but one round of nearly empty seats took 12.5 s and stalled a checkout for 1.3 s. The cause was not isolated.

## What an operator's mistakes found

| Tried | Result | Now |
|---|---|---|
| Lose a machine while its new shard is founded | The shard needs all three seats, no seat moved without a primary, and a vouch refuses an empty disk. So no shard could ever be added again | The seat moves if both peers answer with no WAL, and the shard has not joined. Two charters are enough, so rule 11 is unchanged |
| Replace the active control plane | It stopped before it answered, and no folder was written | The command asks its successor |
| Replace a lone one | It dropped its only address for etcd, and took no more commands | Refused, and the addresses are always put back |
| Repeat `--control` once that runs | It dropped a healthy member, and nothing showed that | Refused. The status names a silent member |
| Give a bad port or folder | The machine stayed listed, with no folder | All is rehearsed first |

Reading found three more. A good seat could move while its peer was drained for a restart, which would leave one copy. A router could be retired before its successor ran, and doors and notaries would drop it at once. And a lower `--room` took the margin in silence.
Retiring machines in all three zones at once, and losing a move's target along with the active instance, needed no change.

A cluster of one shard's growth has [its own entry](second-shard.md).
