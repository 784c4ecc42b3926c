# Journal

Each entry records one decision: the problem, the options with their numbers, what failed, and why one won. Entries describe the code as it was when they were written.
[The manual](../README.md#documentation) describes it as it is. A `.patch` file named after an entry holds an option that was built, measured and not kept.
Each bug, [open](#open-bugs) or [fixed](#fixed-bugs), has an entry too, with how it showed, its cause and its test.

## Keeping writes safe

| Entry | Question |
|---|---|
| [The engine](engine.md) | Why stock PostgreSQL, driven from outside? |
| [Elections](election.md) | Why does each shard choose its own primary? |
| [Pledges](pledges.md) | How do two survivors prove each other's disks? |
| [A seat that has been away](copies.md), [sizing PostgreSQL](sizing.md) | How does a zone come back without copying everything? |
| [The gate](gate.md) | Why hold back the answer, and not the commit? |
| [Confirming the epoch](confirming.md) | Who proves that a primary still leads when it answers a read? |
| [Replay](replay.md) | Why does an open transaction fail at a failover? |
| [Mending](mending.md) | How does a shard get out of states that no failover ends? |
| [Comparing the seats](comparing-seats.md) | How is a seat with other data found, and a sound one never accused? |
| [A ledger of pages](ledger.md) | How is a write that a disk has lost kept from spreading? |
| [Libraries' versions](library-versions.md) | What may a seat with another ICU or libc do? |
| [Wrong clocks](wrong-clocks.md) | When does a seat's clock cost it the lead? |
| [Backups](backups.md) | How is a cluster restored to one moment, with every transaction whole? |
| [Migrations](migrations.md) | How does the SQL inside a running shard change? |
| [The change stream](change-stream.md) | Should one seat decode, or all three? |
| [Deferrable keys and unreadable rows](stream-keys-and-unreadable-rows.md) | What does the stream do with rows that a copy can't take? |
| [The stream's limits](stream-limits.md) | Where does it fall short of every write in commit order, and why? |
| [A primary that reboots](reboots.md) | Who leads while it reads its data, with a zone down? |
| [The map of owners](map-of-owners.md), [steps](steps.md) | How do rows move between shards, with none lost and every request right? |
| [Moves in the change stream](moves-in-the-stream.md) | How does a consumer keep each row's order? |
| [Moving in](follow.md), [sharding a filled table](sharding-filled-tables.md) | How do existing rows get to their shards? |

## Giving one PostgreSQL's answers

| Entry | Question |
|---|---|
| [Queries across shards](merge.md) | Where are the shards' rows merged? |
| [Joins by key](joins-by-key.md) | How does a join reach rows on other shards? |
| [Writes across shards](writes-across-shards.md) | How are inserts, copies and indexes split? |
| [Batches](batches.md) | How does one statement lock or change the first rows of a sharded table? |
| [The order of commits](commit-order.md) | How is a commit across shards seen whole? It has the proofs of rules 19 and 20. |
| [What replicas don't order](replica-order.md) | Why may replicas show a commit on only some shards? |
| [Global indexes](global-indexes.md) | Should entries be written with the row, or from the change log? |
| [Reference tables](reference-tables.md) | How do the copies stay identical? |
| [Sessions](sessions.md) | Where do cursors, prepared statements and locks live? |
| [What a backend keeps](what-a-backend-keeps.md) | What could pass from one client to the next? |
| [Sequences, roles and letters](sequences-roles-letters.md) | Where did release 0.1.0 differ from PostgreSQL in these? |
| [Wrapped built-ins](wrapped-built-ins.md) | How is a function kept from telling of one shard? |
| [Watching dynamic SQL](watching-dynamic-sql.md) | How does a node learn what code has run? |
| [Keeping sequences level](sequences-keep-level.md) | How do serials rise across shards with no shared counter? |
| [The router's packages](router-packages.md), [the node's](node-packages.md) | How were the largest types split? |
| [The router's layers](router-layers.md) | Why is there one path for both protocols? |
| [Needless refusals](needless-refusals.md) | Which refused statements could be proved safe? |

## Short stalls and low cost

| Entry | Question |
|---|---|
| [The baseline](baseline.md) | Which commit do measurements compare with? |
| [Stalls](stalls.md) | Where does a failover's time go? |
| [Planned failovers](planned-failovers.md) | Why is the old primary killed, and not shut down? |
| [The front door](front-door.md) | How does an ordinary pool leave a lost router? |
| [The door](door.md) | How does a session move to another router, and no commit happen twice? |
| [Bulk WAL](bulk-wal.md) | How is one statement kept from running ahead of the replicas? |
| [Slow seats](slow-seats.md) | When should a primary move? |
| [Queues](queues.md) | Who waits, and who is refused, under overload? |
| [Cost](cost.md) | What does a request spend its CPU on? |
| [The tame commit](tame.md) | Which transactions need no reset? |
| [The path from socket to socket](short-path.md), [quiet shards](quiet-shards.md) | What keeps a request's cost above the floor? |
| [Leaving shard 0 alone](leaving-shard-0.md), [spreading advisory locks](spreading-advisory-locks.md) | Why did ordinary checkouts all visit one shard? |
| [Brief holds](brief-holds.md) | How does a read of several primaries delay fewer commits? |
| [Incremental DDL](incremental-ddl.md) | How does DDL keep to what it touches? |
| [Pipelining](pipelining.md), [sharing](sharing.md), [pacing](pacing.md) | Which work is done together, and how long does it wait for that? |
| [Where time goes](where-time-goes.md) | How can an operator find the slow shard? |
| [A cache of reads](read-cache.md), [what a read costs](read-path.md) | How is a repeated read answered exactly, without PostgreSQL? |
| [Cheap levels](cheap-levels.md) | What does it cost to keep a sequence level? |
| [The slowest requests](slowest-requests.md) | Why does the p99 pass 50 ms before the rate stops rising? |

## Scale, audits and runs

| Entry | Account |
|---|---|
| [One machine](one-machine.md) | 256 shards on one machine |
| [Full size](full-size.md) | The bottlenecks on the way to 256 shards on separate machines |
| [4,096 shards](4096-shards.md) | What would break first, by arithmetic |
| [Audits from outside](audit.md), [the audit that stays](audit-across-shards.md) | What independent checks of the promises found |
| [The promises, checked](promise-checks.md) | The verdict on each promise, on 0167ef1 and after each round of fixes. |
| [Runs of 0.1.0](runs.md) | Thousands of drills, upgrades, the operations guide, chaos and 256 shards |
| [The simulation](simulation.md) | Real routers, gates and orders of commits under seeded faults |
| [How tests share a machine](tests-share-cores.md) | One budget of cores, and a cluster for each test with a fault |
| [Unreleased work](unreleased-work.md) | What was built and set aside, with its patch |

## Open bugs

These are the [known issues](../README.md#known-issues), worst first. Some are fixed in part.

- [A cluster takes writes while `load --follow` copies](bug-follow-takes-early-writes.md)
- [After a false vouch, a shard may serve rows that it has given away](bug-false-vouch-serves-moved-rows.md)
- [A block's snapshot can be later than its first query](bug-snapshot-after-set-config.md)
- [A serial can fall long after its router and its primary are lost](bug-level-lost-with-its-router.md)
- [A router could drop a token that follows a vouch (partly open)](bug-token-dropped-across-a-vouch.md)
- [Odd spellings of `'now'` read each shard's own clock (open)](bug-odd-spellings-of-now.md)
- [A client that reads slowly was rolled back as idle (partly open)](bug-slow-reader-taken-for-idle.md)
- [A batch can lock rows that PostgreSQL would leave free (partly open)](bug-batch-locks-spare-rows.md)
- [Transactions that lock in one order deadlocked (partly open)](bug-sorted-locks-deadlock.md)
- [A new overload breaks a prepared statement (open)](bug-overload-breaks-prepared-statement.md)
- [A restore doesn't notice that a shard's newest files are gone (open)](bug-restore-misses-deleted-head.md)
- [`FOR UPDATE` of a reference row can deadlock with a transaction that refers to it](bug-reference-lock-deadlocks.md)

## Fixed bugs

- [A restored global index could miss a row](bug-restore-misses-an-entry.md)
- [After a vouch for an old disk, the third seat could bring a lost epoch back](bug-vouch-gives-an-epoch-again.md)
- [`recall_locks` without its `FROM` reset one shard](bug-locks-recalled-on-one-shard.md)
- [One statement could have several starts](bug-one-statement-has-several-starts.md)
- [`SET TRANSACTION` was accepted after a `set_config`](bug-isolation-set-after-set-config.md)
- [A deferred trigger's notices were lost](bug-deferred-notices-lost.md)
- [Some planned failovers cost a rewind or a copy](bug-drills-needed-rewinds.md)
- [A statement that ran dynamic SQL saw the watch's settings](bug-dynamic-sql-sees-the-watch.md)
- [Two kinds of lost write passed the ledger](bug-lost-writes-that-no-ledger-sees.md)
- [A shard with no primary made a router refuse a healthy shard's writes](bug-refusing-shard-sheds-a-healthy-one.md)
- [A serial could fall once, and a reset of one could be undone](bug-serials-miss-a-level.md)
- [The statements of one simple query got different `statement_timestamp()` values](bug-statement-time-in-a-simple-query.md)
- [The text `now`, cast to a time, reads its shard's clock](bug-stored-time-word.md)
- [A `COPY` ignored some of what its triggers did](bug-copy-drops-effects-of-triggers.md)
- [Fixed: two `TRUNCATE`s made sound seats copy](bug-sound-seats-copied-after-two-truncates.md)
- [An OID as a number, and a function's BINARY cursor](bug-unseen-oids-and-binary-cursors.md)
- [A cascade fires one shard's `AFTER` triggers before it has run on another](bug-cascades-fire-triggers-shard-by-shard.md)
- [The catalogs showed another increment than was declared](bug-catalog-shows-another-increment.md)
- [Defaults that read the running clock didn't rise through a statement's rows](bug-clock-defaults-out-of-order.md)
- [Some code told of one shard](bug-code-tells-of-one-shard.md)
- [`changes --state` saved its place past lines that nobody had read](bug-consumer-saves-past-unread-lines.md)
- [A correlated subquery off the shard key was quadratic](bug-correlated-subquery-is-quadratic.md)
- [`current_query()` gave the router's text](bug-current-query-is-rewritten.md)
- [Fixed, with a limit: damage that no checksum shows](bug-damage-that-no-checksum-shows.md)
- [The front door never looked a name up again](bug-front-door-never-retries-a-name.md)
- [HAVING didn't guard an aggregate's input](bug-having-does-not-guard.md)
- [A new disk won the election after its vouch, and halted the stream](bug-new-disk-wins-and-halts-the-stream.md)
- [A reset inside a statement ignores the connection's start-up value](bug-null-setting-ignores-startup.md)
- [One subquery gave each shard another value](bug-order-of-copies-splits-subquery.md)
- [Both replicas dropped their slots, and one cut stopped the stream](bug-replicas-drop-their-slots-together.md)
- [Some statements' serial values didn't rise in the order of their rows](bug-serials-out-of-order.md)
- [`now()` came after a write, and went back](bug-time-goes-back.md)
- [A function that declares `keeps_to_shard` untruly sees one shard's rows](bug-untrue-declaration.md)
- [After a vouch, a stale copy of a reference table was served](bug-vouch-splits-reference-table.md)
- [A policy that never ran meant no backup](bug-policy-stops-dump.md)
- [A dump gave a sequence's owner back what it had revoked from itself](bug-dump-forgets-owners-revoke.md)
- [A failover could end the build of a global index](bug-failover-ends-index-build.md)
- [A field that was dropped under an open writer garbled the stream's line](bug-dropped-field-garbles-lines.md)
- [A user's type was dropped from parameters, and described as unknown](bug-types-of-one-shard-go-unpaired.md)
- [A load stored rows before those that they depend on](bug-load-outruns-earlier-table.md)
- [A read on a shard that held back writes stopped its change stream](bug-reads-drop-the-full-slot.md)
- [The lead went home in a later test](bug-lead-went-home-in-a-later-test.md)
- [A small transaction that pinned the WAL was told that it was too large](bug-small-transaction-called-too-large.md)
- [A cursor that code declares `WITH HOLD` vanished at the commit](bug-held-cursor-in-code-vanishes.md)
- [After a vouch, the change stream lacked new writes and showed lost ones](bug-stream-after-vouch.md)
- [During a rollback to 0.1.0, the change stream lost part of a transaction](bug-stream-loses-rows-in-rollback.md)
- [A true vouch just after an upgrade dropped the change logs](bug-true-vouch-drops-earlier-logs.md)
- [A part that stayed prepared made the change stream lose committed writes](bug-prepared-part-drops-the-slot.md)
- [After a failover, the node's own `ANALYZE` stopped the change stream](bug-own-analyze-drops-the-full-slot.md)
- [`REINDEX CONCURRENTLY` left an index that no client saw, and that refused rows](bug-reindex-leaves-hidden-index.md)
- [Two seats that had lost their disks followed a deposed primary](bug-lost-seats-follow-deposed-primary.md)
- [A dump gave up at its start, after DDL that it could have waited out](bug-dump-gives-up-at-its-start.md)
- [A global index that a vouch had lost could not be repeated](bug-lost-index-cannot-be-repeated.md)
- [A merged query failed where PostgreSQL answers](bug-merges-raise-needless-errors.md)
- [A reference table's cascade ran triggers apart on each shard](bug-cascade-splits-triggers.md)
- [A rollback restarted everything on the new release, and said that it was done](bug-rollback-goes-nowhere.md)
- [A trigger on a later shard missed the commit whose lock its statement had waited for](bug-resumed-statement-misses-commit.md)
- [`AFTER` triggers fired before a later shard had locked its rows](bug-after-triggers-fire-shard-by-shard.md)
- [A `COPY` fired one shard's `AFTER` triggers while another still stored rows](bug-copy-fires-triggers-shard-by-shard.md)
- [An exception handler missed the errors of other shards' copies](bug-handler-misses-other-copies.md)
- [An older snapshot saw a new reference table as empty](bug-old-snapshot-sees-empty-copy.md)
- [A used backend kept a constant's old value](bug-plans-keep-old-constants.md)
- [`TRUNCATE` ran triggers that the router had not read](bug-truncate-cascade-runs-unread-triggers.md)
- [Two kinds of write reached the other copies late](bug-writes-reach-copies-late.md)
- [`VALUES (unnest(...))` gave all its rows one key](bug-values-with-a-set-share-a-key.md)
- [A random value was drawn twice, or once for two](bug-random-drawn-twice.md)
- [A load dropped a row in each 16 MiB of a `COPY` with `HEADER`](bug-load-drops-header-rows.md)
- [A load applied a write twice, or under other settings than its script's](bug-load-mistakes-settings.md)
- [A replica read missed a commit that another shard had shown for half a minute](bug-replica-misses-decided-commit.md)
- [A far router described or refused by the old schema just after DDL](bug-far-router-describes-old-schema.md)
- [A test of tokens failed now and then](bug-token-test-failed-now-and-then.md)
- [Tests of the router went by the clock](bug-router-tests-went-by-the-clock.md)
- [A reboot before the election left a vouch in force, but unrecorded](bug-reboot-forgets-a-vouch.md)
- [A vouch that decided no election stopped the sequences at a later failover](bug-stale-vouch-stops-sequences.md)
- [DDL got 55000 after a function had truncated a table](bug-ddl-refused-after-truncate-in-code.md)
- [A statement's time could be before its transaction's](bug-statement-before-its-transaction.md)
- [Every statement of DDL took a lock on the entries of global indexes](bug-every-ddl-locked-the-entries.md)
- [A merged query lost the session's pid when a shard took its snapshot again](bug-second-snapshot-loses-setup.md)
- [A vouch that lost writes set sequences back](bug-vouch-sets-sequences-back.md)
- [A commit went ahead without its index entries when the node's latch died](bug-dying-latch-lets-a-commit-go.md)
- [A default that reads the time loses digits in `COPY` and `ADD COLUMN`](bug-shared-default-loses-digits.md)
- [`ROLLBACK AND CHAIN` keeps a savepoint's `READ ONLY`](bug-chain-keeps-savepoints-mode.md)
- [A shard's 0A000 is taken for the router's, and the client gets 25P02](bug-shards-error-taken-for-refusal.md)
- [A resumed load skips rows that have since been truncated](bug-resumed-load-skips-truncated-rows.md)
- [A batch picked its rows at its Bind](bug-batch-picks-rows-at-bind.md)
- [A bound portal missed what happened before its Execute](bug-bound-portal-outdated.md)
- [A BINARY cursor gave text, and a binary COPY another shard's OIDs](bug-binary-values-of-one-shard.md)
- [An earlier release's consumer repeated a quiet shard's snapshot](bug-old-consumer-repeats-a-snapshot.md)
- [A second survey after a power cut could empty a sound seat](bug-second-survey-emptied-a-sound-seat.md)
- [A crash during an SP-GiST build put its pages in the next table](bug-unlogged-pages-in-the-next-table.md)
- [The comparison accused a sound primary that was slow to remove a file](bug-comparison-accused-a-slow-primary.md)
- [The comparison erased a write from the only seat that had it](bug-comparison-erased-the-only-right-page.md)
- [A session that connected during a failover was not held to `SERIALIZABLE`](bug-unspelled-isolation.md)
- [A transaction committed without a part that it had lost](bug-lost-part-opens-again.md)
- [Debian's psycopg hung for ever on a result over TLS](bug-large-tls-records-hang-libpq.md)
- [Beside DDL, the function that computed a key wrote twice](bug-key-function-writes-twice.md)
- [A deferred check missed the commit of a lock's last holder](bug-deferred-check-misses-a-commit.md)
- [After a vouch, a global index missed rows of healthy shards](bug-vouch-loses-index-entries.md)
- [Dumps that succeeded could never be loaded](bug-dumps-that-never-load.md)
- [`COPY` passed its `REJECT_LIMIT` when the client wanted no notices](bug-reject-limit-without-notices.md)
- [A sequence went back to its start when it came to feed a sharded table](bug-interleaving-rewinds-a-sequence.md)
- [A live dump had a table's old rows and its restarted sequence](bug-live-dump-has-a-restarted-sequence.md)
- [`load --check` committed, and could empty the live tables](bug-check-of-a-load-commits.md)
- [An upgrade didn't find a seat that an earlier release had left different](bug-seats-that-already-differ.md)
- [A `SET` took the snapshot before a `LOCK`, and a seat was sold twice](bug-set-takes-a-snapshot.md)
- [Beside a `SET LOCAL`, a function's setting for the session was lost or invented](bug-set-local-hides-a-session-setting.md)
- [`SET CONSTRAINTS` in a function reached one shard](bug-set-constraints-in-code.md)
- [A serializable reader was told COMMIT and rolled back](bug-serializable-reader-rolled-back.md)
- [A default that `--pg-set` gave was unknown to routers](bug-node-defaults-unknown-to-routers.md)
- [`LOCK` in a function locked one shard](bug-lock-in-code-takes-one-shard.md)
- [One shard's error hid the loss of another's part](bug-error-hides-a-lost-part.md)
- [Dynamic SQL was refused on a new backend](bug-dynamic-sql-refused-on-a-new-backend.md)
- [One kill while a system catalog was locked stopped the shard for good](bug-lock-on-a-catalog-stops-every-promotion.md)
- [An index that only shard 0 had could be made valid](bug-partial-index-made-valid.md)
- [A join and `setval` asked for privileges that PostgreSQL doesn't, and a stranger's cast blocked a table](bug-needless-privileges.md)
- [Constraints, conditions and arguments' defaults read their own shard's time](bug-check-reads-another-clock.md)
- [Two spellings of one expression were taken for two keys of a group](bug-two-spellings-of-a-group.md)
- [`pg_backend_pid()` in a function was refused](bug-pid-in-code-refused.md)
- [A custom setting that dynamic SQL made was silently lost](bug-unlisted-setting-lost.md)
- [The front door dropped a new connection as it gave up a dead router](bug-verdict-ends-a-connection-being-tried.md)
- [A concurrent build called a new name taken, after other DDL](bug-fresh-index-name-taken.md)
- [A global index made deferred checks immediate inside deferred triggers](bug-deferred-trigger-fires-early.md)
- [An index's function could change one shard alone, under autovacuum or a concurrent build](bug-unchecked-index-function.md)
- [An update of a reference table with a trigger held up foreign keys on other shards](bug-update-of-a-copy-blocks-references.md)
- [`exit_on_error`, set by dynamic SQL, turned an error into a wait and 40001](bug-veiled-exit-on-error.md)
- [A few clients could keep a router's memory from everyone else](bug-idle-clients-keep-the-routers-memory.md)
- [One large row could fail a primary over](bug-large-row-silences-a-node.md)
- [A backfill that joined another table was refused](bug-joined-backfill-refused.md)
- [A bad byte in a former primary's WAL brought back an uncommitted DELETE](bug-pages-ahead-of-a-damaged-log.md)
- [A batch missed rows, or changed others](bug-batch-changes-other-rows.md)
- [A Bind was answered twice after DDL](bug-bind-answered-twice.md)
- [A cancel under a savepoint often lost the whole transaction](bug-cancel-voids-savepoint.md)
- [A client was told COMMIT for a write that had been rolled back](bug-abort-dropped-too-soon.md)
- [A commit across shards could never succeed if one part was slow to prepare](bug-slow-commit-taken-for-orphan.md)
- [A commit that was proved applied got 08007 if its result was over 2 KiB](bug-large-result-turns-commit-unknown.md)
- [A commit was applied, and its node said that it was not](bug-applied-commit-called-aborted.md)
- [A commit's footprint could lack a key that it wrote](bug-footprint-misses-key.md)
- [A consumer's snapshot erased a confirmed commit](bug-snapshot-erases-a-commit.md)
- [A copy was mended with an old page, and a deleted row came back](bug-mended-with-an-old-page.md)
- [A crash during CLUSTER put its rows in the next table](bug-crash-leaves-a-file-for-the-next-table.md)
- [A cut between two zones stranded their clients](bug-cut-between-two-zones-strands-clients.md)
- [A deep query crashed the router](bug-deep-query-crashes-router.md)
- [A dump changed definitions, and turned a name into SQL](bug-dump-rewrites-sql.md)
- [A dump hung behind DDL, and never began under checkouts](bug-dump-deadlocks.md)
- [A former primary served pages that were ahead of its log](bug-doubted-winner-served.md)
- [A full router lost its sessions](bug-full-router-loses-its-sessions.md)
- [A function could write or lock on a replica](bug-writes-sent-to-replicas.md)
- [A function's cursor was sought on the wrong shard](bug-functions-cursor-on-wrong-shard.md)
- [A function's plan kept a time zone that another client's call had set](bug-plan-keeps-codes-own-setting.md)
- [A join in a transaction failed on an enum](bug-join-in-transaction-fails-on-enum.md)
- [A leader that could give no WAL kept the lead](bug-leader-that-feeds-nobody.md)
- [A local cluster that had stopped was "running already"](bug-stopped-cluster-still-locked.md)
- [A long INSERT stalled other writers, and never succeeded](bug-long-insert-stalls-writers.md)
- [A partition key's function ran as the superuser](bug-partition-key-runs-as-superuser.md)
- [A plain read was told that its outcome was unknown](bug-read-told-unknown.md)
- [A planned failover failed slow commits across shards](bug-planned-failover-aborts-a-slow-commit.md)
- [A portal could end early, with no error](bug-portals-lose-rows.md)
- [A PostgreSQL without `pgrowlocks` was accepted](bug-missing-library.md)
- [A power cut during CREATE INDEX made a sound seat count as empty](bug-power-cut-emptied-a-sound-seat.md)
- [A quiet shard's last commit could wait for the next write to reach the stream](bug-quiet-shards-last-commit.md)
- [A read that takes no signal stopped a replica's replay](bug-deaf-reader-stops-replay.md)
- [A replica acknowledged WAL that it could never replay, or replayed past the fork](bug-wal-past-the-last-record.md)
- [A replica could show a write that was later lost](bug-replica-shows-a-lost-write.md)
- [A replica query saw half of one shard's commit](bug-replica-steps-see-half-a-commit.md)
- [A replica's slot fell ever further behind under heavy writes](bug-replicas-slot-falls-behind.md)
- [A request for several keys could see a commit without an earlier one](bug-request-overtaken-by-a-commit.md)
- [A restore changed who had granted a privilege](bug-dump-changes-a-grantor.md)
- [A retry's token missed the rest of its first attempt](bug-token-misses-what-a-retry-found.md)
- [A rewind took a leader's bad pages, and a failed one deleted the seat's data](bug-rewind-took-bad-pages.md)
- [A rewritten statement lost brackets](bug-rewritten-statement-loses-brackets.md)
- [A role could choose `now()` in another role's trigger](bug-forged-trigger-time.md)
- [A seat deleted good data for a corrupt copy, or deleted both](bug-good-copy-replaced-by-a-bad-one.md)
- [A sequence gave the same value again after a failover](bug-sequence-value-given-twice.md)
- [A session's reads could go back in time](bug-replica-reads-go-back.md)
- [A shard stopped for up to 10 s with one replica down](bug-walsender-sleeps-past-a-flush.md)
- [A slow shard cost a healthy router its sessions](bug-slow-shard-cuts-off-a-router.md)
- [A small INSERT could take minutes to level a sequence](bug-sequence-catches-up-slowly.md)
- [A snapshot gave a table another's rows, or none](bug-snapshot-reads-another-table.md)
- [A statement missed a commit that had been seen on another shard](bug-order-seen-elsewhere.md)
- [A statement saw a payment without the order before it](bug-later-commit-without-earlier.md)
- [A user's operator ran unread](bug-unspelt-operators.md)
- [A view's WITH query was taken for another view](bug-view-reads-other-view.md)
- [A write got its 40001 after 15 s](bug-write-waits-past-ten-seconds.md)
- [A write to a reference table showed rows that the role may not read](bug-reference-write-shows-hidden-rows.md)
- [A write was confirmed after its sync had failed](bug-second-sync-proves-nothing.md)
- [`ADD COLUMN` gave each shard's rows another value](bug-added-column-differs-by-shard.md)
- [After a cancel, the next UPDATE skipped whole shards and committed](bug-late-resume-skips-a-shard.md)
- [After a vouch that lost WAL, a write was applied twice, or the shard never served](bug-routers-remember-what-a-vouch-lost.md)
- [After a vouch, a dead seat hid the new primary from running routers](bug-dead-seat-hides-a-primary.md)
- [An empty or old etcd left a zone on the wrong image](bug-etcd-forgets-an-upgrade.md)
- [An idle cluster refused clients that have no pool](bug-unpooled-clients-refused.md)
- [An interrupted `CREATE INDEX CONCURRENTLY` left indexes that nobody could see](bug-invisible-unfinished-index.md)
- [An invalid statement was parsed and bound with no error](bug-bind-hides-an-error.md)
- [An ordinary role's code ran after the last check, and could block everyone's DDL](bug-code-after-the-last-check.md)
- [An ORM's objects got each other's ids](bug-orm-objects-get-each-others-ids.md)
- [Another shard's folder replaced the shard](bug-another-shards-folder.md)
- [An unlabelled folder of another cluster led](bug-another-clusters-folder.md)
- [Autovacuum ran on a doubted winner](bug-autovacuum-on-doubted-data.md)
- [A copy took a stale page for one that was rightly blank](bug-stale-page-fills-a-blank-one.md)
- [DDL just after a vouch took the version of DDL that the vouch had lost](bug-version-given-twice-after-a-vouch.md)
- [Pages that were ahead of a lost log still reached clients](bug-pages-ahead-that-still-serve.md)
- [The stream accepted another shard's position, and skipped changes](bug-another-shards-position.md)
- [Any login could get the shard's secret, and skip the check before a commit](bug-client-replaces-the-seal.md)
- [Busy clients were rolled back as idle, and stalled ones were not](bug-idleness-of-parts.md)
- [`CREATE INDEX CONCURRENTLY` got 42P07 beside a `VACUUM FULL`](bug-rewrite-inside-a-build.md)
- [`CREATE INDEX CONCURRENTLY` said that its own index already existed](bug-resent-concurrent-index.md)
- [DDL on a type changed stored rows, and the stream didn't say so](bug-stream-misses-change-of-type.md)
- [`dump --live` succeeded, and could not be restored](bug-live-dump-is-torn.md)
- [Dumps succeeded and would not load, and a cut dump loaded](bug-dump-wont-load.md)
- [A dump with a `NOT NULL` that children don't inherit would not load](bug-no-inherit-wont-load.md)
- [`load` gave a child's own `NOT NULL` its parent's name](bug-load-renames-a-not-null.md)
- [During an upgrade, a router called functions that a shard didn't have yet](bug-router-calls-unmigrated-shard.md)
- [Every snapshot failed a month after the first table was dropped](bug-first-table-returns.md)
- [`exit_on_error` and casts to `json` were accepted, and could not work](bug-settings-and-casts-that-cannot-work.md)
- [`FOR UPDATE` missed rows under a policy that the router never read](bug-lock-meets-unread-policy.md)
- [`FOR UPDATE` of a reference row did not hold up new references](bug-lock-of-reference-row.md)
- [`host status --machine` didn't know a machine that was added later](bug-host-status-of-a-later-machine.md)
- [Leaked transactions locked operators out](bug-leaked-transactions-lock-operators-out.md)
- [`lock_timeout` struck late in a queue](bug-lock-timeout-strikes-late.md)
- [`NOLOGIN` failed open sessions with an error of logging in](bug-nologin-fails-open-sessions.md)
- [Nothing compared the copies of a reference table](bug-copies-were-never-compared.md)
- [One bad COPY ended the primary's node, or hung for good](bug-failed-copy-ends-the-node.md)
- [One client could make a router hold any amount of memory](bug-routers-memory-unbounded.md)
- [One client's large reply or message ended a link, and everyone's transactions on it](bug-large-message-ends-link.md)
- [One large row meant no backup](bug-dump-fails-on-large-row.md)
- [One query that took no signal shut all of a router's clients out of a shard](bug-slow-query-shuts-out-router.md)
- [One shard answered questions about the whole database](bug-one-shard-answers-for-all.md)
- [One statement of DDL could stop every router for good](bug-catalog-cannot-be-built.md)
- [One table with forced row security meant no backup](bug-dump-under-forced-row-security.md)
- [Past 2^31 transactions, old rows of the catalogs were taken for new ones](bug-old-rows-taken-for-new.md)
- [`pg_stat_activity` silently lacked a replaced router's sessions](bug-replaced-routers-sessions.md)
- [Planning a long join never ended](bug-long-join-spins-router.md)
- [Rare forms gave wrong rows](bug-rare-forms-give-wrong-rows.md)
- [Short transactions kept a planned failover from ever happening](bug-planned-failover-starves.md)
- [Some bad pages were copied to every seat, and others never mended](bug-bad-pages-went-unnoticed.md)
- [Some statements on several shards took no cut](bug-statements-with-no-cut.md)
- [Statements failed on the router's own rewriting](bug-filled-inserts-fail.md)
- [Tests met failovers and outages that they had not asked for](bug-tests-met-failovers-unasked.md)
- [Tests raced their own staging](bug-tests-raced-their-own-staging.md)
- [The guards against the word `now` broke statements that had no such time](bug-guards-refuse-ordinary-casts.md)
- [The stream skipped a missing file of its log](bug-stream-skips-missing-file.md)
- [The test of a corrupt page failed now and then](bug-corrupt-page-test-failed-now-and-then.md)
- [The test of a kept result failed now and then](bug-kept-result-test-failed-now-and-then.md)
- [The upgrade from 0.1.0 made searches lose rows](bug-upgrade-changes-letters.md)
- [The upgrade test failed now and then](bug-upgrade-test-failed-now-and-then.md)
- [Three kinds of deadlock were never found](bug-deadlocks-outside-the-transaction.md)
- [Three stalled readers kept everyone from reading a large row](bug-stalled-readers-keep-the-room.md)
- [`TRUNCATE` in code committed on one shard after any DDL](bug-truncate-in-code.md)
- [Two builds of global indexes never finished](bug-global-indexes-restart-each-other.md)
- [Two stalled senders kept everyone from sending a large message](bug-stalled-senders-keep-the-room.md)
- [`UPDATE pg_settings` changed other clients' settings](bug-update-of-pg-settings.md)
- [`VACUUM FULL` beside a migration stopped every shard](bug-vacuum-full-deadlocks-with-ddl.md)
- [Valid writes to a reference table failed when they were repeated](bug-repeat-of-reference-write-fails.md)
- [Writes by a policy's function were lost or doubled](bug-policy-writes-lost.md)
- [`xmin`, `tableoid` and samples were one shard's](bug-system-columns-of-one-shard.md)
- [`zoneproof changes` saved its place past output that it had failed to sync](bug-consumer-saves-after-failed-sync.md)
