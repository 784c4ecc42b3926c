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

**Pace.** Two copies of 100 MB a second would take 17 hours for 12 TB. A silent machine's seats are lost already, so they now move to all of the zone's machines at once: by arithmetic, 48 machines take 47 minutes. That slope has not been measured.
A live seat's move takes a good copy away, so those stay at two.

A cluster of one shard's growth has [its own entry](second-shard.md).
