# Consignments: a step's source keeps what it has sent

A step deletes rows that have long been backed up, and puts them where no backup has them yet. If the target then loses the step, it [loses them all](../bugs/a-lost-step-lost-old-rows.md).
This entry proves the part of [rule 35](../../docs/architecture.md#moved-rows-and-vouches) that prevents it.

## Options

| Option | Against |
|---|---|
| Commit a step only once the target's backups have its prepared part | Writers would be held while the storage answers. It does nothing for an old disk, or a cluster with no backups |
| Take the rows from the source's backups | It restores a whole shard for each step, since the slices left at different moments. A vouch has no key to the backups |
| Leave the rows in their tables for a while | Constraints and cascades would see them |
| **Keep the records that the step sent, in a table of the source** | They are written once more |

## The design

The source stores each piece as it sends it, and the step's own transaction adds the row that makes them a *consignment*. Those pieces have the first copy and the corrections under the hold.
So applying them gives just the rows that the step committed.

When a router compares the maps after a vouch, it lists every shard's consignments. A step is lost if its target is in doubt, and has a lower tenure. The router stages those pieces on the target.
That repeats the steps in order and adopts the new map, in one transaction. Each repeated step has its own row in `tenures`, so consumers order its inserts after the source's deletes.

A consignment is due to go after a day, or once there are 256 MB or 10,000 newer ones. It goes only when the target has named a tenure no lower than the step's, and has then seen that WAL on all three seats, and in a span that can be restored.
A source with 2 GB of them takes no further step.

## Proof

1. **A committed step has a consignment.** Its pieces commit before the part is prepared, in the same WAL, and its row commits with the part. Pieces with no row are dropped only under a snapshot in which the part's transaction is over.
2. **It lasts until a restore would have the step.** The target reads its tenure, passes the gate, and waits for a stored head that reaches that far. It has all of its steps up to that tenure.
3. **Every lost step that has one is found.** The router reads each map after that shard's open steps have ended, and lists consignments afterwards. A doubted shard takes no step.
4. **The slice goes to the shard with its latest rows.** The steps of one hash have rising tenures. Shards that lost nothing keep their ranges. Among the others, a repeated step claims its slice with its own tenure, so it outranks just the earlier owners.
5. **No row is there twice.** A repeated step first deletes what the target had of its slice. Adopting the map then deletes what has since moved on.
6. **Nobody sees the slice empty.** The doubt ends in the transaction that stores the rows. If that fails, the shard stays in doubt, and `status` gives the error.

## Limits

- What was written to the rows on the target, after the step, is lost with the target's other last writes.
- A disk that is older than the consignments still loses the rows of the earlier steps. `vouch --dry-run` names those hashes, and the target's backups have them.
- A row whose unique value is taken is [set aside](../bugs/repeated-step-met-a-unique-value.md).
- The rows need tables that have had [just the DDL that came before the step](../bugs/repeated-ddl-changed-moved-rows-twice.md). If the target has lost that DDL too, it waits until an operator has repeated it. They must also pass its checks again.
- While an earlier release leads the source, or runs a router, a vouch may pass consignments over.
