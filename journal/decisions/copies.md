# A seat that has been away

**Problem.** Our tests lost a zone for seconds. At a shard's peak, the 1 GB of WAL that was kept lasts a few minutes. After that every seat of the zone copied its whole shard from its primary, all at once, and any cut began a copy anew.
With a zone down, a replica's restart also stopped writes until it had replayed its WAL.

## Keeping WAL

| Option | Result |
|---|---|
| A slot for each peer | A new slot starts at the last checkpoint, which may be past the peer. It has no bound if the node stalls, and release 0.2.0 would keep it after a rollback. |
| A large `wal_keep_size` | It always takes that room, on a disk that many seats share. |
| **Move `wal_keep_size` while a peer is away** | Chosen. It covers WAL from before the absence was noticed, and leaves nothing behind. |

Both remaining seats raise it, since either may lead later. They go by the peer's last position. We first counted from when it was last taken for present, which missed the WAL of the next seconds. They stop at the data's size, past which a copy is less to fetch. Each takes a sixteenth of the disk's spare room before it looks again, so seats need not agree on anything.
In the disk's last tenth they give WAL back. The node then deletes segments itself, since an idle replica may never take another restartpoint.

Segments are 1 MB, so a long absence leaves tens of thousands, and a second failover lists them several times. We have not timed that.

## The copy

| Option | Result |
|---|---|
| `pg_basebackup`, as before | It can't resume. |
| Its incremental form | It needs WAL summaries from the whole absence and a manifest of the old data, which a seat lacks. It can't resume either. |
| Compare hashes of pieces, as rsync does | Each try reads everything again. And sound seats' pages differ in their hints. |
| **Our own base backup, which compares pages' LSNs** | Chosen. |

None of the others was built.

The primary takes a checkpoint. Large files then come from the other replica, once its restartpoint has passed that checkpoint, or else from the primary. The rest, and the WAL, come through the primary's PostgreSQL, which is all that release 0.2.0 offers.

The next three arguments had gaps, which lost rows. [A later entry](pages.md) replaces them.

**Why it is a base backup.** Each page is read after its seat has written all changes from before the checkpoint. The WAL from there has an image of each page that changes. A seat gives pages only while it leads or follows in the epoch that was asked for,
and checks that after each read. So no page knows of WAL beyond the primary's position at the end, and the copy counts as consistent only from there.

**Why it may resume.** Twice a second it notes which files it has, *then* asks for the primary's position, syncs, and saves both. A later try goes on only if its primary's history holds that position, and still has the WAL that follows. Those pages are then as if that primary had given them.
It keeps nothing from a primary that is sick or damaged, since a doubted one may have pages from beyond its log.

**Why it may keep a page.** Two pages with one LSN, in WAL that both logs share, were last changed by the same record. Only what leaves the LSN alone can differ: hints and a sequence's draws.
So a page is offered under the conditions of [mending](mending.md): it is sound, no sequence's, and names no transaction that committed only here. A page whose write this disk has lost has an older LSN, and is fetched.
Nothing is offered from data that is damaged, doubted or disputed, or that is itself a copy which never caught up.

**Rules 9, 10 and 26** stand as they were. The copy is still built beside the old data, which it only reads. Every page's checksum is verified, now as it comes. The position still changes at one rename, and the copy still inherits its leader's ledger and is scrubbed against that.
The price is room for two copies. To change the old data in place would save that, but a cut would then leave the seat with no position for as long as the copy takes.

Two locks in the machine's folder of marks make the queue, so it needs no host. A frozen node keeps its place.

## Rewinds and restarts

- A rewind gave way to a copy if the primary kept more WAL than data, though it fetches none that both have. A small shard that had run for a while could thus never rewind. It now counts only the rest.
- After a cut of 12 s on separate machines, one old primary of six copied in place of a rewind. The leader's pledge had ended 140 ms before the third seat's, so it took that seat for gone. It now waits for a seat that the leader hears.
- It read each changed file whole, to verify it. It now overhears which pages `pg_rewind` gets. A file that changed with no page overheard is still read whole.
- Rewound data lacked its last WAL until it had replayed the rest, and to lose the primary meanwhile cost a copy. The rewind now fetches that itself. A cut while `pg_rewind` runs still costs a full copy.

**Acknowledging during replay.** PostgreSQL starts its walreceiver only when it runs out of WAL. Until then the node plays one, behind the same relay, so marks and acks keep their order. It appends to the same files, syncs before each ack, and has stopped before PostgreSQL's own gets a byte.
That one starts no later than the last segment with an ack, and writes the same bytes again. Three things needed care:

- A restartpoint may rename a blank segment over the node's. It makes that under a temporary name first, so once its own segment exists, the node waits until the files of such names are gone. With `wal_recycle` there is no such sign, and no stand-in.
- Replay may read WAL that the node has yet to sync. A power cut just then leaves data that knows it needs more WAL, which counts as empty (rule 10). That costs a copy, and no answer.
- It follows no change of timeline while PostgreSQL runs. A restarted primary [keeps that stopped at first](reboots.md).

## Figures

`scripts/time-outage MEGABYTES`, at 4,200 random requests a second, with all seats and the clients on eight cores of a shared machine. The data was in memory, so no disk is timed. `wal_keep_size` was 64 MB, and the absence changed a quarter of the pages. Each figure is one run.

| | 1,000 MB, before | after | 3,000 MB, before | after |
|---|---|---|---|---|
| The zone returns: whole after, s | 12.3 | 8.3 | 25.0 | 17.7 |
| p99 and longest write meanwhile, ms | 33, 58 | 67, 112 | 30, 90 | 57, 94 |
| It returns empty: whole after, s | 19.4 | 13.2 | 45.1 | 42.3 |
| p99 and longest write meanwhile, ms | 134, 186 | 146, 215 | 88, 147 | 162, 221 |
| The only replica restarts: first write after, s | 2.0 | 0.4 | 1.9 | 0.3 |
| The primary restarts: first write after, s | 1.8 | 1.4 | 1.9 | 1.7 |
| Healthy p99, ms | 10 | 18 | 8 | 15 |

A return grows with the WAL that was missed, an empty seat's with the data, and a restart with neither. No write took 0.5 s during a return, but the p99 was nearly four times the healthy one, where we had aimed at two.
Here the returning seat replays on the cores that serve, so this doesn't show what separate machines would. The healthy p99 was also higher in both later runs, which 3 s of samples can't explain.
On 16 idle cores, with 500 connections in place of 128 and [segments made ahead](bulk-wal.md#slow-syncs), it was [1.3 times](earlier-figures.md#outages). Those three were not timed apart.
While the larger of those loaded and vacuumed its table, three statements found no primary. It had probably [yielded](bulk-wal.md#a-primary-that-yielded-to-its-own-vacuum).

**A wrong guess.** In those runs the first write came at once after a replica's restart, but the sale's longest still took 1.8 s. We blamed the ledger's catching up. In fact each write waited 100 ms, because the dead seat's lag counted as the better replica's.
A seat that is gone now has none. With 466 MB to replay and eight writers, the longest write then took 0.33 s, against 1.7 s with no stand-in.

The script first had too few connections, and didn't wait for the change stream after its load. Its healthy p99 was then up to 2 s on either build, so we left those runs out.
