# Sizing PostgreSQL

**Problem.** A node's defaults let hundreds share a machine, so a real one ran with 32 MB of buffers unless its operator knew better.

The host now [derives the settings](../../docs/host.md#sizing), since only it knows how many seats share the machine. The local cluster has no hosts, and stays small. They are flags before the operator's, so release 0.2.0's nodes take them too.
The fractions are PostgreSQL's usual advice. We did not tune them.

- **`max_wal_size` stays at 1 GB or less.** More would save page images, but a restarted primary replays that WAL while its shard waits. A gigabyte took 3.6 s. [With compression](cold-shard.md#wal) it is 512 MB.
- **`wal_buffers` is set,** since PostgreSQL's own choice is at most one segment, and ours are 1 MB.
- **Seats are counted as the most that the machine may get,** so that a move restarts no neighbour.

## A warm successor

Replay brings a replica only the pages that change. Those that the primary only reads would come from the disk just when a failover's backlog arrives.

| Option | Result |
|---|---|
| Ask `pg_buffercache` | It needs an extension in every shard's catalog. |
| Ask the primary's kernel, by `mincore` | The hottest pages are in PostgreSQL's buffers, so the kernel never sees them read. |
| **Fetch the list that `pg_prewarm` writes each minute** | Chosen. It also refills the buffers after a restart. |

Both replicas read those pages into the kernel's cache, since an election may pick either. That leaves their buffers to their own readers, and takes no lock that replay could wait for.
A test shows that the pages arrive. We have not timed a failover with less memory than data.

## Memory under a flood

Each run below presses one limit with 100 clients at once, on one router and one shard. The router and the primary's node are each capped at 2 GiB.
Another client keeps sending small statements. None of those failed, and nothing failed over.

    go test ./internal/router -run - -bench 'Flood|FullRouter' -benchtime 1x -v

| Each client | Refused | Router's peak | Node's peak | Slowest small statement |
|---|---|---|---|---|
| Sends 250,000 tokens | None by the router | 405 MiB | 46 MiB | 13 ms |
| Sends 16 MiB of text | 87 | 647 MiB | 194 MiB | 60 ms |
| Sends a value of 64 MiB | 93 | 868 MiB | 552 MiB | 68 ms |
| Reads a row of 60 MB | 19 | 789 MiB | 727 MiB | 5.0 s, waiting for a backend |
| Prepares 100 statements of 1 MiB | All, in the end | 910 MiB | 182 MiB | 11 ms |
| Stops reading a 10 GB result | | 118 MiB | 144 MiB | 2.3 s, waiting for a backend |

A router that could open 20,000 files took 17,951 clients beside the test's own, and refused the next with 53300. All of
them then wrote while the primary was paused. Every write succeeded, and the router peaked at 609 MiB.

Each figure is one run on a busy 32-core AMD EPYC machine.
