# Testing 0.4.0

## The newest SQL

This is **a model's work and judgement**. It wrote none of the features. It ran psql and psycopg on clusters of two to eight shards, beside stock PostgreSQL 18,
on a machine with a load of over 100. The builds were f85e1b0d and its own fixes. No row was lost, and no commit's outcome was misreported.

| Found | Now |
|---|---|
| `RESET SESSION AUTHORIZATION` left `SET ROLE` in force, so a pool that resets so passed one client's role to the next | Fixed: `TestSetRole` |
| A `DO` block with DDL, or a trigger on `TRUNCATE`, notified once for each shard, and with a backend's pid | Fixed: only shard 0 sends them, and DDL that would notify for each row is refused. `TestNotifications` |
| The trusted extension `tcn` notifies in C, so no listener heard it | A write that fires it is refused: `TestNotifications` |
| Each shard evaluated a partition's bound itself, so `FROM (now())` or a function that reads a table gave each another. Some then refused rows that others took | Refused: `TestAPartitionHasTheSameBoundsOnEveryShard`. Bounds that differ already are not found |
| A `regclass` default that is written as a number | [Refused](../bugs/stored-number-names-another-object.md) |

What held:

| Feature | Tried |
|---|---|
| Asynchronous indexes | About 29,000 checked lookups in 8 minutes: with a token, 5 s after the write, after a read by key, and of a row that commits keep moving between shards. Meanwhile primaries, routers and zones were killed, paused and cut off, keepers were stalled for 6 s, rows moved, a shard was added and the kind changed, which left it synchronous for 80 s. Also partitions, `COPY`, `MERGE`, disabled triggers and a new unique constraint |
| Notifications | In those runs, listeners behind a door heard each of 25,000 once, and none of a failed commit. One that read nothing for 35 s got 36 MB in order, through three killed routers and a failover. Also savepoints, cascades and deferred triggers |
| Snapshots across shards | 940 transactions saw a constant sum in those runs. Also savepoints, cursors, DDL, constraints across shards, and an imported snapshot beside `shard_table` |
| `SET ROLE` | Policies in prepared and merged queries, sequences, reference tables and dynamic SQL. 19,000 replica reads of one key under two roles, through a door's moves |
| The guard | One shard took every hash and gave half away, four times, under inserts with computed keys. No row was misplaced |
| Repeated DDL, and drawn values | An `ALTER TABLE` that adds 1 was applied once or got 40001, alone, in pipelines and in strings, with shard 0 killed under it. 2,700 drawn values through failovers were distinct |
| DDL in code, materialized views, `WITH ... DELETE` | About 200 statements, after which shards' dumps were compared; refreshes read on replicas; both kinds of dump, a load and an added shard |

Not tried: pgx, vouches and restores, release 0.3.1 beside this one, pgvector, and the order of notifications on shards other than 0.

## The newest proofs

This is **a model's work and judgement**. It wrote none of these changes. It read each proof against its code, at dbbd13f2.

**Found, by reading.** A replica that followed anew in one epoch took the [ledger's calm](replica-order.md#calm-outlasts-a-failover) as soon as the two had met, at the start of its last segment. Neither had then seen that segment's end,
which PostgreSQL could show. So a read could have seen half of a commit, until the ledger or the relay got there. `TestCalmWaitsForTheRecordsThatWereHeld` shows that of the two taps, and it is fixed. It was not staged on a cluster.

**[Settled reads](settled-reads.md) held.** 55 pairs of a write and a read were tried on one shard and on two. With the walsenders stopped, the write committed, and the read came both alone and in a block that had read another key.
No read showed the commit early. Ten pairs were refused on one shard, and 16 on two.

| | Tried |
|---|---|
| Writes that reach another key | Cascades and `SET NULL`, within a table, in chains and from another shard. `ON CONFLICT` on another column, `MERGE`, a trigger that sets the key, and updates of a key. Default, rounded and padded keys |
| Writes with no key | `INSERT ... SELECT`, a lookup, a cursor, `TRUNCATE` and `COMMENT`. Reference and unsharded tables |
| Reads beyond their key | Joins, subqueries, lookups, merged and scattered reads, a collation that ignores case, an inheritance parent and `table_to_xml` |

Commits on both shards waited there at their prepare, so the end of a part was only read. So were cached and grouped reads, overlapped pipelines, moves, cancelled commits, the footprints of release 0.3.1, probes for catalogs, evictions and positions,
the lone replica's lease, held reads, a retry's place, moves with no eviction, and a winner's kept replay. No fault was found in those.

## Pipelines, large values, stored settings and a second shard

This too is **a model's work and judgement**, and it wrote none of the features. It ran psycopg on clusters of one to three shards, beside stock PostgreSQL 18. The builds were dbbd13f2 and its own fixes. No row was lost.

| Found | Now |
|---|---|
| A batch of `INSERT INTO t (k) (VALUES ($1))` that left out a serial crashed its session | It runs in series: `TestPipelinesOverlap` |
| A lone shard's numeric `regclass` default passed the join, and named another object on the second shard | The join names it, and stops: `TestAClusterOfOneShardGrows` |
| The join's check passed a trigger that calls `nextval` of a plain sequence. Every insert for the second shard then got 0A000 | The check names it, in the same test. So it does [a default such as `nextval('s'::text)`](../bugs/join-passed-a-late-bound-sequence.md) |
| Several ways of making a `regclass` from a number passed the refusal | Two more are refused, and the rest are [open](../bugs/stored-number-names-another-object.md) |
| `DEFAULT 0` for a `regclass`, and `DEFAULT 't'::regclass::oid`, are refused needlessly | Left so |
| An overlapped statement sees a `lock_timeout` of 5 ms | The manual says so |

What held:

| Feature | Tried |
|---|---|
| Overlapped pipelines | Notices, settings made by triggers, constraints across shards, deferred ones, errors, cancels, timeouts, privileges, DDL under prepared statements, and 80 batches in one transaction. Of 4,617 transactions through a door, 2,926 overlapped, during 8 splits and 8 kills of routers or zones: their rows, serials and global index were right |
| Large values | 8 clients wrote 970 values of up to 2.2 MB in six ways, with quotes, backslashes and multibyte text. They and two consumers of the stream checked each. Also literals of up to 4 MB in statements of one shape. Release 0.3.1 read rows that LZ4 had compressed |
| Correlated subqueries | 471 random queries, with outer joins, nesting and every kind of table |
| Stored settings | 26 settings at three levels, with `RESET ALL`, `DISCARD ALL`, savepoints, privileges, and renamed and dropped roles. Also an added shard, a lost zone, and a dump and load |
| A second shard | 15 columns that draw from sequences, constraints, and a session's prepared statements, held cursor and advisory locks |

Not tried: backups of large values, and stored settings beside 0.3.1.

## Generated scripts

`TestGeneratedScripts` draws a schema and 150 steps for three sessions, and two stock databases judge each answer. A step that the cluster refuses is mirrored there by one that fails, so that all three go on alike.
A race holds a write or a query at a drawn request, and the query must see all of the write or none.

About 15,000 steps found no wrong answer. Four differences were the test's own: an inlined function's type modifier, a portal that an error had left open, a custom setting that a refused batch had defined, and a row's error that came before another's lock.
One was real and harmless: a spooled cursor doesn't stop DDL on its table. The manual now says so.

**The first races had no power.** With global snapshots removed, eight scripts passed, since a race's two sides seldom used one table and the write got only 50 ms. Now two scripts of six fail without them.

## 100,000 generated steps

This is **a model's work and judgement**, and it wrote none of the features. 773 fresh scripts had **105,720 steps compared**: 92,400 gave PostgreSQL's answer, 13,313 failed as it did, and 7 differed.
About five in each script only place a table or an index, after which the tables are compared. Not counted are 7,464 refusals, 1,747 steps that met a lock or 40001, 105 that were skipped or had no one answer,
and three batches that were stopped before they had logged totals. 50,770 of the steps came after both fixes below, and none of those differed.

| Build | Seeds, with gaps where a batch was stopped | Compared | Differed |
|---|---|---|---|
| 456012ec, the earlier grammar | 40001-40280 | 38,429 | 4 |
| 456012ec | 50011-50020 | 1,317 | 0 |
| b7b9e5cf | 40401-40531 | 8,889 | 2 |
| a6da3611 with the fix for 55006 | 40561-40649 | 6,315 | 1 |
| a6da3611 with both fixes | 40721-40840 | 16,514 | 0 |
| 29b7ff39 | 40841-41000 | 22,146 | 0 |
| 999adb86 | 41001-41135 | 12,110 | 0 |

All but the first row have the new grammar, and all of those but 29b7ff39's ran with `-lag 20ms -routers 2`. It adds notifications, DDL in code, `SELECT INTO`, `UNLOGGED`, `REFRESH CONCURRENTLY`,
`count(DISTINCT (a, b))`, correlated joins, and two openers of `REPEATABLE READ`. A third of the scripts read replicas, with a token for every commit so far.

| Seed | Found | Now |
|---|---|---|
| 40459, 40645 | A wrong answer: another session read `''` for a custom setting that it had never set | [Fixed](../bugs/early-snapshot-leaks-a-settings-name.md) |
| 40488 | In a block, DDL in a named portal got 55006 after a simple query of its table, whose portal the node had left open | Fixed, and kept as `spent-portal.json` |
| 40072 | 25006 for a branch that a read-only block doesn't take | [Open](../bugs/read-only-block-fails-for-a-branch.md), and left out of the grammar |
| 40030 | Stock PostgreSQL failed on a function's old plan, after a column's type had changed | The judge's fault. It skips that error |
| 40108, 40184 | Stock PostgreSQL waited for a lock, and the cluster gave the error that would have followed | The judge's fault. It takes any but an internal error there |

The judge also lets a replica miss the lock of uncommitted DDL, and ends a block that a refused batch has begun.

**The first reads of replicas had no power.** With other sessions' tokens withheld, six scripts passed, since the tables were read in one batch, which goes to primaries. Read one by one, four of four fail under `-lag 40ms`.
CI's run has no lag, so it would seldom notice a lost token.

No script has stored settings, exported snapshots, pgvector or PostGIS, a failover or a move. No planted fault has tested the comparison of notifications.

## Records of clients under faults

This too is **a model's work and judgement**, and it wrote none of the features. A checker outside this repository compared every request and answer with the change stream and the final tables.
17 records had 1.8 million transactions and 334 sequences of faults, on three or four shards of one busy machine. The builds ran from dbbd13f2 to 08e8b7d3, on which the last three passed.

| Clients | Faults |
|---|---|
| Primary reads of keys that were being written. Updates that find no row only if a certain write has come, and then a replica read with that token | Stopped walsenders, and replicas that were deaf, frozen, slow or could not flush, before the primary was lost. A replaced primary that one router still used. A lone slow replica |
| Pipelines of keyed reads, updates and inserts, mostly through a door | Lost routers and zones, also in turn; moves and joins |
| Rare commits across shards, beside replica reads of those shards, also by an asynchronous index | A lagging replica while another shard failed over |
| All of those | Power cuts of a pair, a shard, a zone and every node. Each node had an ext4 on a file, which was copied before its cache was written out. True vouches. Boot clocks that were days apart. One or two zones on 0.3.1 |

| Found | Now |
|---|---|
| After a vouch, `changes --shard all` gave a moved row's lines out of order | [Fixed](../bugs/returning-seat-tells-a-tenure-early.md). 11 more vouches on the old build did not repeat it, so only a unit test shows the fix |
| After a door's move, one `now()` was 3.8 ms early | [Fixed](../bugs/time-goes-back.md), likewise |
| In a block, an `UPDATE` found no row because of a commit that was then lost. The block got 40001 | No bug: it had waited for the row, and so had locked it. [The promise](../../docs/promises.md#p2-one-writer-and-linearizable) now says so, and the checker allows it |

No acknowledged write was lost, and no other answer was stale, torn or showed a lost commit. The checker found all 69 kinds of planted lie. It also failed a build that lacked three checks, on the symptoms of each: the settling of rows, the probe, and replicas' calm.

Not tried: wrong times of day or rates of clocks, torn pages, vouches that lose writes, restores, a cluster of one shard, and psycopg's pipelines.

## Handovers, restores, loads and lost moves

This too is **a model's work and judgement**, and it wrote none of the features. It read each mechanism at 456012ec, and then staged it with drawn faults on a busy machine. Those scripts were not kept.

| Found | Now |
|---|---|
| A stored isolation level kept `load` from finishing, and a stored `array_nulls` changed its rows. So did a time zone that the script stored itself | [Fixed](../bugs/stored-settings-change-a-load.md) |
| A `REPEATABLE READ` client that hung up on 40001 got it again for ever | [Fixed](../bugs/wide-retry-needed-a-rollback.md) |
| Under a stored isolation level, `check_constraints` is refused, with a hint. So `dev up --restore` should stop there too | The commands now set their own level: `TestCommandsIgnoreAStoredIsolationLevel`, and `TestARestoreServesNoDuplicateThatClocksHaveLeft`. A client's own call is still refused |

What held:

| Mechanism | Tried |
|---|---|
| A handover whose successor is lost | 48 under six writers, of which 44 turned to the third seat. In about half, that seat's link was cut meanwhile. Up to three more kills, pauses, cuts or returns followed. Each of 27,767 acknowledged writes was there once |
| A vouch past moves | 30 histories of four splits or merges on three shards. One to three shards went back to disks that were mostly saved amid a chunk move, also between its prepare and its commit. In 24, clients wrote during the vouches. Every row was there once, with its children and each write that a disk had kept. Both kinds of global index found it, on replicas too, and after two more moves. In eight more, a second vouch took the shard back again, to the same disk or a later one, and no row was missing or doubled |
| Restores | 18 moments of a cluster with moves, sweeps and a failover, with clocks up to 19 s or 50 s apart. None was refused or torn. Values of 1.3 MB, stored settings and a materialized view came back. In the 12 within 19 s, both kinds of index found every row |
| Settled reads | 30 more pairs of a write and a read, each write in a transaction that also named a key. Among them were views, partitions' triggers, casts of keys and functions that read other keys. 26 ran on one shard and 15 on two, and no read showed a commit early |
| Overlapped pipelines | Running clocks, `current_query`, a trigger that counts in a setting, a slow statement under a timeout, and `READ ONLY` |
| A stale wide snapshot | `shard_table`, `reference_table`, a global index, and new and existing constraints across shards each gave the right error |
| Reads that have left the replicas, and hold no reply back | 76,602 sums and lookups beside 164 transfers, with slow links, paused replicas and failovers. 412 of 939 blocks ended on primaries, and no answer was torn. Without the test of calm, 15 of 34,643 were |
| Refusals of numbers for objects | 20 ordinary triggers that audit or read the catalogs, and 13 definitions. None was newly refused |

Only read, with no gap found: the proofs of causes and of expiry in a versioned bucket, WAL transfers past a switch of segments, and the last changes to rewinds' code, retries' places and a rollback's check.

Not tried: a real second locale for money, a versioned store other than MinIO, the change stream through those vouches, and real wrong clocks.

## Records with stale replicas, restores, upgrades and lost writes

This too is **a model's work and judgement**, and it wrote none of the features. It widened the [earlier checker](#records-of-clients-under-faults), which is outside this repository.
35 records had 1.09 million transactions under 236 sequences of faults. Six more, with a checker of their own, had 128,000 through vouches that lose writes. All ran on three shards of one busy machine.
The builds ran from 456012ec to 5650ef8d, on which the last nine passed. **No promise was found broken.**

After the last fixes, nine more ran on 218e0a02: 256,000 transactions with 92,000 acknowledged writes, 54 sequences of faults, 3 vouches, 4 restores and 12 changes of a zone's release.
None broke a promise, and the checker found all 67 planted lies. The stalest replica read was 3.9 s old, and the longest write with no lock took 8.6 s. The counts below leave these out.

| Promise | How it was checked | Count |
|---|---|---|
| P1; A1 | Each acknowledged write must be in the stream and the final tables, also after power cuts | 392,000 writes |
| P1; J1, J6 | A zone was killed, paused or cut off while primaries were handed to it. Each shard must then get a primary in another | 57 handovers under way |
| P2; B2, B4, C1, C3 | Each read against the order of its rows' versions, and the times of their acknowledgements | 641,000 statements; 29,000 commits across shards |
| P3; D1, D7 | Replay was stopped or made to crawl, WAL was delayed or cut one way, and a router could reach only its stale replica. `READ ONLY` blocks stayed open for up to 11 s | 363,000 reads, 3,367 of them while both replicas were over 5 s behind. 247 were over 1 s stale, and the stalest 3.8 s |
| P3; D2, D3 | Tokens went to new connections, at once or after ageing for up to 5.6 s | 215,000 reads, of which 5,597 needed a write that no replica had replayed |
| P4; E1 to E5 | Outcomes against the stream, and the time of inserts that need no lock | 3,913 writes got 40001, and 171 got 08007. The longest of 111,000 took 9.2 s |
| P5; F1 to F7, F10 | Lines against answers, tables, snapshots and resumed readings | 849,000 lines |
| P6 | The control plane, etcd and the registry were killed for about a third of the sequences | |
| P7; A3, A6 | Nodes, and whole zones with their routers, returned old or empty, and then another zone was lost. A shard whose last writes only its dead primary still had must take none | 44 disks; 9 such refusals |
| M1 to M3 | Restores to moments just after a fault, or inside a move or a commit across shards. Each transaction must be whole, there if acknowledged before, and absent if begun after. Also lookups, copies, constraints, sequences, passwords, and old tokens and positions | 34 restores, 5 of them of an upgrade and its rollback; 6,941 transactions within 1 s of a moment |
| L1 to L3 | From 0.3.1 and back under the whole load: by restarting zones, with faults and moves between, and by `zoneproof upgrade` on hosts. One of the latter lost its control plane and rebooted a zone's nodes | 66 changes of a zone. None of 21,000 lone writes got an error in the upgrades and rollbacks on hosts that had no fault |
| I10, J16 | libfaketime put PostgreSQL's clock off by 0.8 s to 400 days, made it jump, or ran it 15% off | 49 wrong clocks; 11,000 times read beside one. `status` named each of the 31 that it was asked for |
| A17, N8, M8, F9, H7 | Vouches for one, two or three old disks, and `restore-shard`, past moves into and out of the shard. Only writes made there since its snapshot may be lost, and none may be shown again. No row may be on two shards, no serial or position given twice, and no consumer left with a lost line | 22 losses, of 3,858 writes and the moves of 399 keys |

**The checker found all 57 lies** that were planted for these records, 43 of them new. It also failed a build whose replicas answered at any age and ignored tokens, on both counts.

Each flag was the test's own:

| Flag | Cause, and what was changed |
|---|---|
| `now()` fell by an hour, just after a server's start | A node measures its PostgreSQL's clock once, and had not yet. No real machine has two such clocks. A fall is now judged only from when `status` names the clock, and not beside a jump or a rate |
| `now()` fell inside a block that committed | The 40001 that I10 asks for had come under a savepoint. The checker now counts that too |
| Serials fell between one router's clients, 60 times in an upgrade on hosts | The old router and the new one share an address, and each has its own values. The checker now tells them apart. H22 still bounds the fall |
| A backend aborted with a corrupt heap | libfaketime read its file inside a signal handler. Stock PostgreSQL crashed the same way. It now reads none |
| A shard took no writes after a vouch | One seat was empty and the third absent, which is A10. The fault was changed. `status` offered a vouch for the empty disk there, which was then refused. It no longer does: `TestAnEmptyDiskAsksForNoVouch` |

Four of five moments were refused in a record in which all of one shard's clocks had been an hour ahead, as the manual allows. With one wrong clock in a shard, a refusal counts as broken, and there was none.
A restore is allowed the clocks' error, and at most 10 s if only one of a shard's is wrong.

Not checked: a wrong time or rate for routers and for nodes' own timers, and so the leases' and rule 3's margins; DDL, joins, reference tables and constraints through a vouch that loses writes;
backups in S3, encrypted or with gaps; torn pages; a cluster of one shard; notifications; the promises of security, dumps and loads; and real networks.

## WAL past a switch of segments, and the last refusals

This too is **a model's work and judgement**, and it wrote none of what it tested.

| Found | Now |
|---|---|
| A failing winner whose peers' logs ended with a switch gave up its sound data, in 4 runs of 4. Release 0.3.1 has the same check | [Fixed](../bugs/blank-wal-passed-for-damage.md) |
| A definition of 0.3.1 that takes a number for an OID stopped `GRANT ON ALL FUNCTIONS` and `SET SCHEMA`. By the code, it would stop all DDL once its author's id came round | [Fixed](../bugs/stored-number-names-another-object.md) |
| A dump with such a definition loads into one shard only, and one shard with it takes no second | A step in the changelog, which also lacked the refusal of a cascade's lock |
| `TestOnlyPlainDDLLeavesItsBackendToOthers` had come to pass with a backend that lives on and serves nobody | A stream must get it again |

What held:

- A crashed primary of 0.3.1, built with its stop points, gave its WAL to an upgraded replica at a switch, in 3 runs of 3.
- The proof of a transfer was read against the code. A blank page no longer ties the two logs, and the first new record's link to the switch is left to PostgreSQL's replay. No way was found past the eras, the epochs and the giver's history.
- A cluster of 0.3.1 with eight such definitions opened, took unrelated DDL and gained a third shard. A backup with one was restored. Of 28 triggers that deal in objects, none was newly refused.
- The test of new features lost only its expected failure. That case is now a halt, with tests of its own. A rollback by hand still ignores stored settings.

Not tried: transaction ids that really come round, a switch whose own record crosses a page, an early transfer from 0.3.1 at a switch, and the refusal of a cascade's lock beyond its test.
