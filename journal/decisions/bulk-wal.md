# Pacing bulk WAL

**Problem.** A commit's answer waits for all the WAL before it. An index's build, a vacuum or a large `DELETE` writes WAL faster than it crosses to a replica, and so runs seconds ahead.
Checkouts then queued behind it. After 0.6 s with no round of the gate, the primary took that for an outage, and clients got 40001 or 08007 with no fault anywhere.
The only brake slowed new transactions, which are the sale.

| Option | Result |
|---|---|
| `vacuum_cost_delay` | It covers only vacuums, and is a fixed pace. Not tried. |
| A cgroup's limit on the backend's CPU or disk | It needs privilege, and stops a backend while it holds locks, as the next does. Not tried. |
| `SIGSTOP` the writer at any moment, until the gate passes | A writer mostly holds a lock on the WAL, so the gate could not pass. Waits of 5 s, and errors. |
| Park it at a safe moment, after turns of 2 to 100 ms | An index's build sorts for seconds, so its turns grew long, and it then logged its pages in a burst. Rounds of the gate took up to 860 ms. |
| **Park it at a safe moment, whenever a window of bytes is in flight** | Chosen. A writer that the replicas keep up with is never parked. |

**A safe moment.** PostgreSQL offers no way to make another backend sleep. But it counts the short locks and critical sections that a backend is in, in two variables that it exports for extensions.
The node stops the backend, reads those from its memory, and lets it go on for some tens of µs if either is set. A spinlock or a relation's extension lock doesn't show there, so a park ends if the primary's own flush takes over 0.1 s, and after 4 s in any case.
Nothing that is promised rests on this. Where the kernel forbids reading a child's memory, the node logs that and paces nothing.

**Who.** PostgreSQL tells a backend's WAL only after its transaction. So any statement that writes and has run for 15 ms is parked. A checkout that is caught waits for one round of the gate, as its commit would have.
A build's workers are parked with it. If the window is full and no statement writes, reads of over 0.1 s are, since they log each page whose hints they set.

**Life.** A primary now stops admitting after 0.6 s only if no replica has flushed more in that time, and otherwise after 4 s, when it also fails its waiters.

## Figures

One shard on 32 idle cores, with its three seats on one disk and zones 1 ms apart. `pgbench -c 32 -R 300` ran a block with one `UPDATE`, while another client worked on a million rows of 250 bytes.
These are the longest transactions of three runs each, taken in turn, in ms from when each was due. No run had an error, and all include the change to what counts as life.

| | Not paced | Paced | Paced, with `wal_compression = lz4` |
|---|---|---|---|
| `INSERT` | 167, 111, 77 | 90, 116, 91 | 119, 111, 106 |
| `UPDATE` | 134, 91, 85 | 81, 122, 87 | 96, 87, 98 |
| `CREATE INDEX CONCURRENTLY` | 149, 153, 4,065 | 118, 240, 120 | 91, 99, 86 |
| `VACUUM FREEZE` | 433, 125, 539 | 119, 368, 229 | 32, 224, 34 |
| `DELETE` | 319, 462, 2,135 | 103, 91, 124 | 116, 130, 148 |
| Seconds for all five | 56, 57, 53 | 51, 54, 58 | 45, 46, 47 |

Paced, the sale kept 95% of its rate or more, and the bulk work took no longer. The median transaction still rose from 7 to about 30 ms.

Compression helps where whole pages are logged, though these rows, mostly one repeated letter, flatter it. It was off then, and [is now on](cold-shard.md#wal).

**A wrong lead.** Our first client was in Python, and its own lock gave waits of 100 ms with no bulk work at all.

## Slow syncs

With 200 ms for each sync on both replicas, they took under 1 MB a second. We blamed the walreceiver's socket, which held 200 kB for each flush, and now holds more. But a trace showed four syncs in a row for each segment of 1 MB.
Our first window also grew while every wait ran out, since those waits all looked equal. It now narrows past a second.

Four clients made small writes, which take 0.4 s there, beside one `INSERT`. These are single runs on a busy machine, and each row adds to the last.

| | The `INSERT` | Longest small write |
|---|---|---|
| Release 0.2.0 | 21 MB: it and eight small writes got 08007 | 9.5 s |
| Paced | 21 MB: no error. 280 MB did not end in five minutes | 3.2 s |
| The node makes a lagging replica's next 16 segments, with their syncs at once | 280 MB: about 170 s | 4.5 s, at its start |
| The pacer wakes at the first WAL that a relay sees, and not at the next round | 35 MB, three runs; 280 MB, one | 1.0 s; under 2.4 s |

The walreceiver gets no WAL for such a segment until its name is durable, and until no checkpoint can [rename a blank one over it](copies.md#rewinds-and-restarts). A replica that keeps up gets none, since a failover has to remove them.

## A primary that yielded to its own vacuum

Loads of 3 and 10 GB had ended with "no primary". A load and `VACUUM FREEZE` of 2.2 GB did it again, with a trace: the primary counted 120 ms for its replicas and 168 ms for its machine, against their 10 and 53, and [yielded](slow-seats.md).
Bulk WAL fills its links and its disk, while the link between its replicas is idle. So every primary would look as slow, and a router can't send a statement again that has run for over 10 s.

| Option | Result |
|---|---|
| Never yield while a bulk statement runs | A vacuum of an hour would keep the lead in a zone that has turned slow. Not built. |
| **Park the statement, and see whether the seat is still slow** | Chosen. Evidence counts again after 3 s, so a real fault is found that much later. |

A statement counts as bulk once it has run for a second, and has then been seen at work across a megabyte of WAL. A checkout that has waited for a lock is not.
A load and vacuum of 10 GB, with backups on, then had one such trial, no failover and no error, on 32 idle cores. Those two earlier loads may also have filled their disk.

With over 100 runnable threads on 20 cores, a load of twelve `COPY`s still had a yield, and a router lost its link. Statements were then looked for only when the window was full. They now are ten times a second, which was not tried under that load.
