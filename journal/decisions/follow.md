# Moving in from a live PostgreSQL

A dump and a load stop an application's writes for as long as they take: minutes for a few million rows, and days for terabytes. `load --follow` copies while writes go on, so that they stop only for the cut-over.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who applies changes? | A client of a router | A subscription on each shard would decode the source once for each, need a row filter on the key's hash, and write past the gate |
| In what form? | A batch's net effect on each table: one `DELETE`, then one `COPY` | A statement for each change costs a round trip. An `UPDATE` also can't change a row's shard or set an identity, and swaps of unique values depend on order |
| Which replica identity? | The primary key, where there is one. A large value that an update left alone is read from the cluster | Demanding `FULL` everywhere locks each table, and logs every old row |
| Rows with no key? | Delete all with the same digest of their text, and add back those that stay | `json` and `point` have no equality, and 1.0 equals 1.00. Deleting one by one reads the table for each |
| A large transaction? | Committed in parts, with a count of changes in the position | One transaction would meet a shard's limits, and start over at each failover. It stays whole only after it has touched a deferrable unique constraint |
| Noticing DDL? | A cheap digest of the catalogs each second. If that changes, `pg_dump` is asked again | An event trigger needs a superuser, and fires for harmless grants and temporary tables. The stream shows no new table |
| Shutting writers out? | A trigger on each table, and one view as its switch. [DDL is shut out too, or else constraints follow](../bugs/import-passes-the-shutters.md) | Any session can override `default_transaction_read_only`. `REVOKE` binds no owner. Locks end with their session. Locking all tables at once deadlocks |
| Triggers and foreign keys? | Left out, and added in `DO` blocks in the pause | A cluster's owner can't set `session_replication_role`. Separate statements each pay for the checks that follow DDL |

## Each change once

The cluster holds a position, and each batch stores it in the batch's own transaction. An attempt begins by raising a **turn** in that same row, and stores only under its own turn, before it sends `COMMIT`.
So a new attempt waits for any commit whose outcome was lost, reads the true position, and rules out all later commits of older attempts.

The source sends a commit's changes in the same order each time, so a count finds the place within one. It is told only of stored positions. If its slot is past the position anyway, the command stops.

The slot is made before any snapshot. Each snapshot comes from a temporary slot, and so has exactly the commits before a known place. A table is recorded with that place once all its rows are in, and earlier commits are skipped for it.
Tables may therefore come from different snapshots. That lets a copy resume by table, and lets one table be copied again.

## One side takes writes

The cluster refuses writes until one transaction drops that refusal and stores the stage `open`. It is sent only while the source is shut, its writers have been outlasted, and a later mark has been applied.
The source is reopened in two cases. One is by the attempt that shut it, before it has sent that `COMMIT`, in the session that holds the command's lock. The other is by an attempt that has taken a newer turn and has not found `open`.

A writer takes a shared lock and then looks for the view by `to_regclass`, which ignores snapshots. So either the cut-over waits for its lock, or it finds the view.

The comparison applies the stream exactly up to a new snapshot, and sums each table's digests on both sides. From before that snapshot until the source is shut, the catalogs' digest may not change at all,
because `ALTER COLUMN ... USING` can change rows and leave both the schema and the stream as they were.

## Traps

- A publication makes the application's updates fail on a table with no identity. On release 18 it also does so with a full identity and a generated column, unless it publishes those.
- `publish_via_partition_root` leaves out the `TRUNCATE` of a partition, so the leaves are published.
- An old snapshot sees a truncated table as empty. Each table's file is checked after it is locked.
- An enum's hash depends on its OIDs, so hash partitions are written through their root. Truncating only one of those may then differ, which the comparison finds. If that comes after the comparison, the cut-over starts again.

## The pause

With 33 tables, their foreign keys, triggers and sequences, and 955 checkouts a second, a cut-over into 4 shards stopped writes for 0.85 s,
in one run on 8 cores (`go test ./internal/move/follow -run - -benchtime 1x -bench CutOver -tables 30`). The foreign keys are validated
after the pause, once the slot is dropped.
