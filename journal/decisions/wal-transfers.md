# One way to hand WAL to a peer

**Problem.** Three fixes had each added a way for one seat to lengthen another's log between two epochs. They had three readers of WAL, three formats, and two ways into the log. Only two of them checked the records.

| It was called | The giver | Its proof |
|---|---|---|
| A gift | A replica that is a little ahead of the better candidate | [gifts.md](gifts.md#proof) |
| A bequest | A primary that has crashed, and has yet to inspect its data | [reboots.md](reboots.md#proof) |
| An instalment | A winner that keeps failing to lead | [promotions.md](promotions.md) |

All three are now a **WAL transfer**: up to about 4 MB of whole records of one epoch, from the page in which the taker's log ends. That is what an instalment was.
The taker verifies each record, compares the bytes that both logs share, and adds the rest in a Settle task, before it reads its position. The three proofs rest on just that, and on who may give and take, which has not changed.

| Option | Result |
|---|---|
| Send every transfer on a link of its own | A replica's would then need a handshake and a round trip inside each failover. So that one still goes **early**: unasked, behind the heartbeats |
| A new protocol, whose offer says why the seat gives | Three protocols for as long as 0.3.1 is spoken to |
| **A crashed primary uses the instalments' link** | Chosen. The taker tells the two apart by the giver's heartbeat, since only a failing winner has settled. A late heartbeat costs at most another try |

None of the others was built.

**Beside release 0.3.1.** Its gifts and instalments are the same on the wire, and its `zoneproof-bequest/1` is still served. But it takes no transfer from a crashed primary, which [at first left a mixed shard waiting](../bugs/old-replica-waits-for-a-crashed-primary.md).
So a crashed primary gives such a peer a bequest.
