# The audit refuses a trigger or a cursor that the router has traced (open)

**Found by** an independent tester of SQL, in [the audit of scans](../decisions/auditing-scans.md). Release 0.4.0 runs both cases.

| A transaction | Gets 0A000 since | Way around |
|---|---|---|
| Writes a table that has a deferred trigger but queues nothing, runs DDL, and then queues a trigger that uses sharded rows | `distrust_triggers` goes by the table's lock, since PostgreSQL doesn't show its queue | `SET CONSTRAINTS ALL IMMEDIATE` before the DDL |
| Runs dynamic SQL, and then fetches sharded rows from a cursor that static code has opened on shard 0 | No router sees the names of such cursors, so `AuditFetch` can't tell it from one that the dynamic SQL left | Fetch first, or use `DECLARE` |

Neither leaves any effect.

**Not tried.** The shard could compare a trigger's events with the table's counts of rows, and list its cursors after each dynamic statement. Either would let unread code pass if it erred.

**Tests.** `nothing_queued` and `a_static_cursor` of `TestCodeThatNoRouterHasRead` are expected to fail.
