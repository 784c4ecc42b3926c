# An audit from outside

## Method

A model that wrote none of the product listed its promises, and checked them with a separate client and checker (Go, pgx
and porcupine) that import nothing from this repository and are not kept in it. They use only SQL and the commands, on
`dev up --shards 3 --rtt 1ms`, with the control plane's drills on.

About 100 sessions send about 900 operations a second to 36 counters. A trigger logs each version with the id of its
write, so the final tables say which writes were applied, how often and in which order.

- **Writes:** one-statement increments and appends with `RETURNING`, functions that write, inserts with no unique key,
  pipelines, transfers across shards, `SERIALIZABLE`, rollbacks, cancels at random moments, and `ALTER TABLE`. They use the
  simple protocol, and unnamed and prepared statements.
- **Reads:** on primaries and replicas, with tokens carried to other routers, in `READ ONLY` blocks, by cursor, across
  shards, `FOR UPDATE`, and through the text of an error. Bursts of 48 sessions with different time zones read at one instant.
- **Streams:** for each shard, one consumer runs throughout, one is killed every few seconds and resumes earlier on any
  router, and one reads from the start at the end.
- **Faults:** kill, pause and cut of zones, primaries and routers, also during a switchover; back-to-back switchovers of
  every shard; slow, flapping and cut-off replicas; a wiped primary; an old disk beside a replica that is behind; a shard
  with no quorum for 11 s; two and three zones killed; all nodes on one busy core; and a primary paused for 20 s with the
  control plane, etcd and the registry dead.

Each run then plants 12 lies in its history, one at a time. The checker caught all 12 in every run.

Eleven runs on four commits, 9c8fa97 to b7ab1e0, made 1.36 million operations and 6,400 switchovers in 30 minutes. The
last three runs were on b7ab1e0. Seven of the first eight failed, on retryable errors and waits for locks. The checker
was then changed to note those that no promise forbids, and they are among the findings below.

A second model, which also wrote none of the product, repeated the audit with the same checker after the last fixes. No
run violated a promise, and findings 5 and 6 came in every one.

| Commit | Faults | Minutes | Operations | Switchovers | Slowest answer |
|---|---|---|---|---|---|
| 6dbc95c | All | 5 | 337,868 | 463 | 9.5 s |
| 6dbc95c | All | 5 | 331,838 | 447 | 9.5 s |
| 6dbc95c | Switchovers only | 2 | 156,282 | 944 | 2.0 s |
| f40b5f2 | All | 4 | 307,676 | 449 | 9.5 s |
| 5cb132f | 34 wiped primaries | 1 | 88,974 | Drills only | 2.0 s |
| 71a7f8e, run by a third model | All | 4 | 283,751 | 419 | 9.5 s |

## Promises

| Promise | Result |
|---|---|
| P1, P7: no acknowledged write is lost, with wiped and old disks too | Held |
| P2: primary reads and writes are linearizable, by version order and by porcupine | Held |
| P2: no read, on any seat, shows a write that didn't survive | Held |
| P3: replica reads are at most 5 s stale; a token gives read-your-writes on any router | Held |
| P4: nothing is applied after 40001, 57014 or `ROLLBACK`, and nothing twice, 08007 included | Held |
| P4: a live router answers within 10 s | Held, but for waits for locks: finding 4 |
| P5: the stream is complete, in commit order, and the same byte for byte on every delivery | Held |
| P6: serving, failover and a restart need no service; every shard is whole again unaided | Held |
| Transactions and DDL across shards are atomic | Held |
| Only the documented SQLSTATEs reach a client, and its connection stays usable | Held |
| No session sees another's settings, or one that it rolled back | Held |
| An idle blocker gets 40001 after 2 s; a malformed or foreign token gets 22023; a bare `Sync` is answered | Held |
| The commands, flags and JSON fields of `dev`, `switchover` and `changes` | Held |
| A planned failover causes no error | Held, since findings 1 and 2 were fixed |
| psql and pgbench 18.6 work unchanged | Held: see [Review](#review) |

Not checked: power loss, separate machines, skewed clocks, full size, overload and most size limits, binary values,
`vouch`, snapshots and retention of the stream, stall times, the quick refusal after 2 s with no primary, and security.
The checker tells findings 5 and 6 by their messages. So it would count a block that a switchover ended with one of
those messages under them.

The project's own checker once reported a violation under back-to-back switchovers, whose text was lost. It did not
come again here, even with everything on four cores. That does not explain it.

## Findings

None is a wrong answer or a lost write. The state is that of 5cb132f.

| | Finding | State |
|---|---|---|
| 1 | A switchover failed transactions that wrote on two shards with 40001, 88 in 1,512 switchovers. The new primary took every prepared transaction for an orphan. | Fixed by 2a4d9d6: none in 1,628 |
| 2 | A switchover failed open `READ ONLY` blocks on replicas with 40001, "the replica is no longer current". | Fixed by 2a4d9d6: none in 1,628 |
| 3 | A plain `SELECT` gets 08007 if its router is cut off, or after 9.5 s if its shard loses its quorum. 40001 would be true. | Allowed |
| 4 | A row that a transaction across shards has prepared stays locked on a healthy shard while the deciding shard has no quorum. Writers of it waited 11.6 s and 16 s, until the fault ended. Other rows were not held up. | A wait for locks, which P4 exempts |
| 5 | With no fault, DDL on one table fails open transactions on others with 40001, if one of their statements races its commit. Blocks on replicas get "the replica is behind the router's catalog". | Open, and stated in docs/sql.md |
| 6 | With no fault, a `READ ONLY` block on a replica gets 40001 if it holds a snapshot of a table that is being updated. Replay never waits for readers (`max_standby_streaming_delay = 0`, and no feedback), so a long one may never finish. The message is mostly "the connection to the shard's PostgreSQL was lost", which hides the cause. | Open, and a stated limit of P3 |
| 7 | A rebuild threw away its finished copy if the primary wrote more than `max_slot_wal_keep_size` meanwhile, since PostgreSQL then ends the session of the slot's twin. A seat whose copy always took that long would never have rejoined. Found by review, and reproduced. | Fixed by 6a3ac97: `TestCopyOutlastsItsTwin` |

## Review

The second model also read the latest changes, and tried the stock clients.

- **A rebuilt copy's slot** (`internal/postgres/inherit.go`): finding 7. It saw no way to lose or alter a change.
- **`leaveNoGap`, `awaitFeeds` and `handOver`:** nothing wrong. `TestTimelinesForkInsideATornRecord` writes no row after
  the fork. With five added, both replicas replayed them.
- **Existing tests changed from 3b54fa6 to 5cb132f:** none is looser. `TestReplicaReads` changed its meaning with the
  fix of finding 2: a promoted replica's open block was refused, and now must wait at the gate and succeed.
- **pgbench** on two shards, through drills, ran a script that names a key in the simple, extended and prepared
  protocols. None of 50,441 transactions failed, and the counters added up to exactly that.
- **psql's** `\d` commands, `\bind`, `\parse`, `\gdesc`, pipelines, `FETCH_COUNT` and `ON_ERROR_ROLLBACK` work. `\copy` was
  not yet built.
