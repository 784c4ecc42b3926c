# A job's DDL let it write to a source that was cut over (partly open)

**Found by** two independent testers of the operator's tools, in release 0.3.0.

**How it showed.** After a cut-over, a table's owner ran `DISABLE TRIGGER USER` on the source, or made a partition, and wrote. Or it filled and attached a table in a transaction that straddled the cut-over. Each committed, and never reached the cluster.

**Cause.** Only an ordinary trigger shut each table that was there.

**Fix.** The cut-over outlasts each transaction with a lock under which it could have disabled a trigger or made a table, and then sees its DDL.
If the move's role may make an event trigger, as a superuser may, that refuses `ALTER TABLE` and `CREATE TABLE` from the same moment as writes. A second refuses to drop a partition or a child whose parent stays, which a tester found missing.

For any other role, these follow just after the cut-over (`follow/bolts.go`):

| Against | Each table gets |
|---|---|
| New rows | A check, which new partitions inherit |
| `TRUNCATE` | An empty child with a shutter of its own |
| `DELETE` | A foreign key from that child, which cascades, and a rule, which also holds for a superuser who disables all triggers |

**Failed attempts.** A check that was added before the cut-over waited for any long reader, and held up the live table. The foreign key alone refused a plain `TRUNCATE` with 0A000, where 0.3.0 gave 25006.

**Cost.** A shut source refuses that DDL. With no event trigger, a few refusals have 0A000: `TRUNCATE` of partitions or with `ONLY`, `MERGE`, and a `DELETE` in a `WITH`.

**Still open,** only with no event trigger. Writes with disabled triggers, or to a new partition, pass in the moment before the bolts are there. So they do if readers leave no moment for the check, which the command says.
So does, with disabled triggers, a `TRUNCATE` of a keyless partition or with `ONLY` of a keyless table, and whatever follows the dropping of a guard. PostgreSQL gives an owner nothing that outlasts those.

**It is not silent.** To pass a shutter, a job must change it or make a table that has none. The cut-over notes the transaction that last changed each shutter, in a comment on the source. It ends by naming each table whose shutter is missing or has changed since, even if
it was enabled again. `--cut-over` does the same at any later time. It can't tell whether the job wrote.

| Cure | Why not |
|---|---|
| Refuse the cut-over while a role has the right | Every table has an owner, who may disable its triggers, and every server has a superuser, who may drop any guard. It would refuse all |
| Keep the slot, and decode what came later | A forgotten slot fills the old server's disk, and the publication lacks a new partition |
| Refuse it while such a job exists | A job shows only while it holds a lock, and those are outlasted already |
| Refuse it without an event trigger | That leaves no way off a managed server that gives no such right, to spare a job that the manual says to stop |
| Add the bolts within the pause | The check needs a lock that any long reader withholds, so such a source could never be cut over. They would have to be dropped again, under the same lock, to give writes back |
| Revoke the rights to write, with the shutting | Superusers and `pg_write_all_data` pass, and so does a new partition. Every refusal would be 42501 in place of 25006, and the source would lose the grants that a return to it needs |
| Make the database read-only by default, or let nobody connect | Open sessions keep their settings and any may override the first. The second stops reads, and not superusers |

**Tests.** `TestAWriteThatPassesTheShuttersIsNamed` requires the warning, and is expected to fail at the write. `TestDisabledTriggersDoNotOpenTheSource` has a superuser's deletes too.
An independent reviewer found the latter stricter than the test that it replaced: it failed with no wait for open DDL, with no checks, and with an event trigger that let `ALTER TABLE` pass.
