# The shard audits what code has scanned

**The problem.** A router reads a statement's code to choose its shard. The shard checked that only where the router had predicted dynamic SQL, so a missed
prediction also turned the check off. [Twelve scripts](../bugs/code-that-no-router-has-read.md) stored or returned wrong values, and 18 of 40 further probes did too.

| Option | Result |
|---|---|
| Teach the router each form | Done only where no counter can tell: see the limits. Alone it leaves the next form silent. |
| Go by locks | An exception handler drops them, and DDL holds them on the very tables in question. |
| Sample the counters around every request | About 35 µs for 10 sharded tables and 1.7 ms for 1,000, twice, on every checkout. |
| **Sample them in windows where no use was foreseen** | Kept. |

## The windows

`zoneproof.reads_of` gives a backend's scans and fetched blocks of a table and of each index. A window is refused if one has *risen*. A sum won't do, since it
[falls when an index is dropped](../bugs/refresh-is-refused-for-a-dropped-index.md).

| Window | May read |
|---|---|
| A statement that can run code, and was planned with no sharded table. It spans the `Bind` and each `Execute` or `FETCH` | No sharded table |
| A portal or a cursor with functions, after the transaction's DDL or another path or role. A cursor that dynamic SQL may have opened | No sharded table |
| `SET CONSTRAINTS` and the commit, if the transaction wrote a table with a user's deferrable trigger | No sharded table, unless the router traced such a use, the path finds the same schemas, and neither DDL nor dynamic SQL has come since the write |
| Any of a client's statements after DDL, off shard 0 | No unsharded table. Before DDL the locks show that |
| Each command of DDL | Its own tables, their partitions and parents, and the ends of the foreign keys that it checks. Other sharded tables only if the router traced its code to the key at hand |

The node opens the first two by a step's flags, and the shard opens the others. A refusal drops the backend's plans, since one may have folded a wrong value.

PostgreSQL scans a command's own table itself. Code shows there by more scans than one pass and two for each new index. A query's lock was tried as the sign, and refused
every new serial column, since `OWNED BY` takes that lock too. No router reads a new column's domain's default, so beside one that calls a user's function nothing else in the command excuses a scan.

## Costs

A tame transaction and a keyed function send the same statements as before: `TestACheckoutPaysNothingForTheAuditOfScans` counts them. A write that queues a deferred trigger
sends one more. An unkeyed statement that runs code, such as a call of a job queue, sends two more, and on several shards each takes a sample. Each command of DDL takes two samples.

Two of a step's flags make a node of 0.4.0 take its slower path for a read of unsharded tables or a write with a deferred trigger, until the upgrade ends. That node opens no window for a statement, and a router of 0.4.0 asks for none.

## Limits

- Counters show tables, not keys. Inside a keyed statement only the router's reading counts. So it now follows `TRUNCATE` to its triggers, and reads a deferred trigger
  under the session's path as well as under the function's that queued it.
- Clocks leave no scan. The router takes a table that its catalog lacks for a sharded one, and a block that calls anything for the rows of a table after a rename runs as [DDL in code](ddl-in-code.md).
- Only its lock tells that a table's trigger may be waiting, until `SET CONSTRAINTS ALL IMMEDIATE`. And no router knows which of shard 0's cursors dynamic SQL has opened. Both can refuse what would have been right.
- No counter tells a deferred foreign key's check from a deferred trigger. Once the router's reading has lapsed, such a check of sharded rows beside a user's deferred trigger is refused.
- `CLUSTER`, `VACUUM`, `ANALYZE` and concurrent builds commit by themselves, and have no window. If an index's function has been replaced by one that reads a table, its entries
  off shard 0 are wrong. No query uses them, since a router reads that function too.
- Code that [fails before its window ends](../bugs/unread-code-fails-before-its-audit.md) is not audited. Rows that have been streamed precede the refusal.

`shard_table` spares the cursors that it lets stay open, since their functions read with the earlier snapshot. The test of sharded locks around dynamic SQL stays, since `LOCK` leaves no scan.
