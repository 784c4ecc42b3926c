# Each seat looks after itself

A shard must keep serving while the control plane is gone, so nothing outside it can be trusted with its upkeep. Each seat deals with the
troubles below by itself. It reports what it finds to the election, which does the rest: a sick seat gives way, and a damaged one takes a copy.

| Trouble | What the seat does | Under `node` |
|---|---|---|
| Autovacuum's counts don't survive a failover. | A new primary analyzes its tables [once its machine has room](killed-zones.md#the-slow-return), and vacuums [what autovacuum can't judge](large-shards.md#vacuum-after-a-failover). It works at autovacuum's pace, and yields to whoever wants a lock. | `seat/vacuum.go` |
| Failovers come faster than checkpoints end. | A new primary [takes one at full speed](six-gigabytes.md#a-soak). | `seat/vacuum.go` |
| A peer is away, or far behind. | It keeps more WAL, while its disk has room. | `repair/absence.go` |
| Its PostgreSQL has much to replay before it asks for WAL. | It stores and acknowledges WAL itself meanwhile. | `seat/replaying.go` |
| A copy, a rewind or a long replay outlasts `wal_keep_size`. | It has the primary hold WAL until it has caught up. | `seat/hold.go` |
| Its [disk is full, or a page is corrupt](../../docs/operations.md#a-full-disk-or-a-corrupt-page). | It gives up the lead, and stands last in elections. It replaces corrupt data with a copy. | `repair/watch.go`, `seat/rebuild.go` |
| Its disk has [lost a write](../../docs/operations.md#a-lost-write). | It gives up the lead, and replaces its data with a copy (rule 26). | `seat/ledger.go`, `repair/scrub.go` |
| Its data [differs from both peers'](../../docs/operations.md#seats-that-differ), in a way that no checksum or ledger shows. | It finds that by comparing pages. It saves those that differ and is then sick, but replaces nothing: an operator chooses. | `repair/comparison.go` |
| Its [ICU or libc](../../docs/operations.md#update-icu-or-libc) is not the one that built an index in use. | It answers no read and gives up the lead. If it must lead, it admits no client until an operator has the indexes rebuilt. | `seat/libraries.go` |
| It leads, but no replica can get its WAL. | It gives way, and sits out the next election. | `seat/unfed.go` |
| Its relay brings no WAL to disk, though the leader has more. | It dials again, and restarts PostgreSQL if the walreceiver hangs. | `seat/intake.go` |
| It leads, but no router reaches it. | It hands over to a replica that they reach. | `seat/audience.go` |
| It has lost the change stream's slot. | It takes the primary's, unless it can make one within a second or two. | `seat/slot.go` |
| A read that takes no signal holds up its replay. | It restarts PostgreSQL, in turn with the other replica. | `seat/freshness.go`, `seat/tend.go` |
| A [setting that replicas must match](../../docs/operations.md#change-a-setting-of-postgresql) has changed. | It restarts PostgreSQL while the other replica is fresh. | `seat/limits.go`, `seat/tend.go` |

A primary also gives way when PostgreSQL or its disk takes 2 s over one barrier, and a replica restarts a PostgreSQL that stops answering.
