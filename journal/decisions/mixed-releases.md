# Adding to a format without raising its version

A reader refuses a version that it doesn't know, so a higher version ends rollbacks. Where an earlier release can safely ignore an addition,
the version therefore stays. [Formats](../../docs/formats.md) lists the formats, and this entry records what earlier releases make of each addition.

## Stored

| Format | Notes |
|---|---|
| `seat.json`, `charter.json` | A charter that names a collation has format 3. Earlier releases leave `inherited` out of the first, which shows that they saved its epoch, and ignore its `pledge` |
| `seat-eras.json`, with the latest vouch that the seat knows of, and the eras of its WAL (rule 10) | Earlier releases ignore the file, so its eras don't count if one of them saved `seat.json` last |
| `label.json`, which names the folder's cluster, node and PostgreSQL system | Earlier releases ignore the file. A folder of theirs gets one once its seat is on duty |
| The mark of rule 10 | Earlier releases leave out its last fields: the system, the boot, a vouch, a pledge and the latest vouch's id. While a pledge binds the seat, its incarnation has the top bit set, so they find no mark |
| An unfinished copy, `postgres/building`, whose `global/pgsql_tmp.draft` says how far it has got | A copy whose draft can't be read, or is of another era, begins anew. Earlier releases delete the folder |
| The ledger of pages, `postgres/data/global/pgsql_tmp.ledger`. Beside it, `pgsql_tmp.scrubbed` marks a planned stop, and `pgsql_tmp.refused` a log that rule 26 refuses | Field `Format` of its CBOR, which a CRC-32 follows. It covers main forks, `pg_xact` and `pg_multixact`. One that can't be read, or whose WAL is gone, is begun anew. No copy or rewind keeps these files. Earlier releases ignore them, so before a rollback let a seat that has lost a write finish its copy |
| `changes-eras.json`, which names the eras of that log (rule 14), and its last epoch | Earlier releases ignore the file |
| Tags in the WAL | Their prefix, `zoneproof.tag.1`. Behind a door, the 16 bytes are a seed of 10, a count of 3, and 3 about the request. Earlier releases take them for random |
| `postgres/data/global/pgsql_tmp.doubted` with JSON in it, which says where a crashed primary's log ended, until its data is inspected; `pgsql_tmp.followed`, the epoch whose WAL it stored meanwhile | Earlier releases ignore both, and inspect nothing. |

## Sent

| Format | Notes |
|---|---|
| `zoneproof-heartbeats/1` | The election. Earlier releases neither read nor send the seat's PostgreSQL system, an epoch whose leader gives it no WAL, that it has been vouched for and whether that accepted a loss, that a new primary has recorded a vouch, the age of its oldest prepared part, or how much WAL a voter knows to be durable. Release 0.2.0 ignores a seat's eras, its latest vouch, its clock, that this is far from its peers', and that it could not continue the change stream |
| `zoneproof-door/1` | A door's sessions, with their bookmarks and tickets, which one router writes and another reads. Release 0.2.0 refuses it, and version 3 of the line above has no fences |
| `zoneproof-comparison/1` | Requests for checkpoints, and digests of pages, between seats. A question with `Scrub` set has the seat scrub those pages too. A change to what a digest covers needs a new version. Earlier releases refuse it, so a shard with one of their seats compares nothing |
| `zoneproof-ledger/1` | The leader's ledger of pages, as it is stored, for a seat that has begun one anew. Earlier releases refuse it, and neither say nor heed that a seat is unscrubbed |
| `zoneproof-bequest/1` | A crashed primary's position, its only peer's, and then the WAL between the two, from the start of a segment. Release 0.2.0 refuses it, and the shard then waits for the crashed seat |
| `zoneproof-notary/1` | A seat's question to a router about a pledge (rule 27). The process that answers locks the empty file `notary.lock` in its folder. Release 0.2.0 refuses it, and its heartbeats invite no pledge |
| A session's token | The first byte, before base64. It is 2 once a shard that the token names has had a step, and a tenure then follows each position. An entry with position zero tells the reader to ask the other shards' primaries too. Earlier releases pass over it |
| A position between two transactions | It names its shard in an ordinal from `FFFF0000` up. Earlier releases read it as the same place. |
| The position of a snapshot's last line | It names its shard likewise. Earlier releases refuse that form, and this one also takes theirs, which ends in `FFFFFFFF`. |
| A request's context, which comes with version 4 of `zoneproof-queries` | It is a line of JSON, and then the client's statement. Keys may be added. Under a node or a router of release 0.2.0 there is none, and built-ins give their shard's own values. |
| `Whole` and `Errand` in a request's cut; the message `Errand`; the calls `EndKeptHold` and `RunErrand` | They [keep holds brief](brief-holds.md). A router uses them only if all of a statement's primaries speak version 4. |

## Inside a shard

| Format | Notes |
|---|---|
| A row of `zoneproof.entries` with an empty hash | A vouch may have lost that index's entries. Shards -2 to -4 name the seat that may yet [show otherwise](../bugs/vouch-loses-index-entries.md), by the `Arrival` in its heartbeats. Release 0.2.0 sends none, and ends no such doubt. |
| `zoneproof.least_version()`, which shard 0 has after a vouch | No DDL may follow a lower version of the catalog. Earlier releases ignore it. |
| The collation `zoneproof.libc`, and the digest of a seat's libraries in its heartbeats | The [version of libc](library-versions.md) that built the indexes. Release 0.2.0 ignores both, and fences no seat. |
| `zoneproof.stopped_sequences()`, which a shard has after a vouch that accepted a loss | Where each sequence stood before it was used up, for `status`. Earlier releases ignore it, and draw no values either. |
| `zoneproof.eras()`, which a shard has after a vouch | It says how positions are shifted for consumers. The log keeps them unshifted. Earlier releases ignore it, and refuse a shifted position. |
| `zoneproof.touched`, `objects` and `listings`; `TakesChange` in the call `Catalog`, and `Change` in its answer | They keep DDL to [what it touches](incremental-ddl.md), under any release. Release 0.2.0 asks for whole catalogs, and sends them. |
| The catalog's `wraps_clock`, `ticking`, `times`, `time` and `converts` | They say [what may read a clock](../bugs/stored-time-word.md). Release 0.2.0 ignores them. |
| A hook's `columns`, in the catalog | They let a router [skip a trigger](needless-refusals.md). Release 0.2.0 ignores them, and counts every trigger. |
| `file`, `since` and `resets` in `zoneproof.interleaved`; the sequences `zoneproof.resets_of_OID`; the catalog's `sequences`; levels in requests, replies and the calls `CatchUp` and `PostLevels`; the message `Reminder` | They [keep a sequence's parts level](sequences-keep-level.md). Release 0.2.0 ignores them, refuses the calls, and is sent no reminder. |
| `pg_sequences`, and `sequences` and `columns` in `information_schema` | They call `zoneproof.declared_increment`, under any release. |
| `zoneproof.lock_grants`, `lock_recalls` and `last_deal`; the call `DealLocks`; `OldRouter` in a node's status | They [spread advisory locks](spreading-advisory-locks.md). Shard 0's built-ins heed them under any release. |
| `zoneproof.last_move`, which holds JSON; the call `Move`; `Moving` in a node's status; a fifth field in a prepared transaction's name, for a step's slice | They [move rows](steps.md). No move starts while release 0.2.0 runs. |
| `zoneproof.holdings`, `tenures`, `tenure_bound` and `map_doubts`; the calls `LearnMap`, `ReadMap`, `AdoptMap` and `ListGiven`; `Tenure` and `Shards` in a call; `release` of a host's image; `DoubtsMap` in a node's status | They keep the [map of owners](map-of-owners.md). Release 0.2.0 ignores them, and refuses the calls. |

## Only the previous release

Release 0.3.1 ran beside both 0.3.0 and 0.2.0. That took three versions of the queries' protocol, and a test of the peer's version in 47 files,
most with a weaker path behind it. Several late bugs were in those paths alone. Since 0.4.0 a release runs beside only the one before it. Readers of
stored data stay, so a stopped cluster of any release still starts.

The old control plane runs an upgrade, so only the new nodes can refuse one that skips a release:

| Option | Verdict |
|---|---|
| Just drop the old protocols | The heartbeats of 0.3.0 are those of 0.3.1. A new node would join the election, could win, and no router could reach it. |
| A new replica declines to migrate the shard | Kept as a second line. Alone it has the same gap, and the node has by then written to its folder. |
| A new version of heartbeats | Release 0.3.1 must go on being heard, and no field tells it from 0.3.0. |
| **A node shakes hands with its peers before it opens its folder** | Chosen. A peer that knows no version of the queries is older. The node exits, and the upgrade halts by its usual rule. A silent peer delays a start by 500 ms. |

Three fields are always sent, since 0.3.1 takes a peer without them for an older one: `HoldsRows`, `KeepsEras` and `Yields`. An upgrade's record keeps `moved` likewise.
