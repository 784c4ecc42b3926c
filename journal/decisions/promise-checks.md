# The promises, checked on 0167ef1 and after its fixes

`dev audit` and `dev chaos` both passed on 0167ef1, which had over eighty known bugs. So the [audit](../../docs/audit.md) was widened, by an author who wrote none of the fixes.
The ids are those of [the list](../../docs/promise-list.md). Every run had each node as its own process, on one 32-core machine that other work kept at a load of 20 to 110. The audit's had 3 shards.
The last runs were of 0dbc945, and were made by a model that wrote neither the product nor the audit.

## Verdicts

"Held" means that no run broke it, and that at least one had the requests and faults that it needs. These are runs of minutes, so a rare violation can have been missed.

| Id | Promise | 0167ef1 | 0dbc945 |
|---|---|---|---|
| A1 | No acknowledged write is lost | **broken** | held |
| A2 | Two zones flush a write first | held | held |
| A3 | No replica is promoted without proof | held | held |
| A4 | A refusing shard says why | held | held |
| A5 | A reboot of every machine loses nothing | held | held |
| A6 | An old disk catches up first | held | held |
| A8 | Corrupt data is replaced from a peer | held | held |
| B1 | A shard has one writer | held | held |
| B2 | Primaries are linearizable | held | held |
| B3 | A fenced primary's writes are never read | held | held |
| B4 | No reader sees what is rolled back | held | held |
| B5 | A finished transaction's results are true | held | held |
| C1 | A commit reaches all of its shards or none | **broken** | held |
| C2 | A lost router's commit is finished | held | held |
| C3 | A statement sees all of a commit or none | held | held |
| C4 | A commit that was seen in part is seen whole | held | held |
| C5 | A lock guards rows on other shards | held | held |
| C6 | Savepoints work across shards | **broken** | held |
| C8 | A batch takes the right rows, for one holder | **broken** | held |
| C12 | Deferred triggers commit with their transaction | not checked | held |
| C13 | Large writes are stored and read whole | held | held |
| C14 | Features mix in one transaction, with one now() | **broken** | held |
| D1 | Replicas are at most 5 s stale | held | held |
| D2 | A token shows its writes | held | held |
| D6 | A replica session's writes reach the primary | **broken** | held |
| D7 | A replica shows a commit's part whole | **broken** | held |
| E1 | 40001 and 57014 mean not applied | held | held |
| E2 | A commit gets its true result, or 08007 | held | held |
| E3 | No write is applied twice | held | held |
| E4 | A write ends within 10 s | held | held |
| E7 | Only the contract's errors arrive | held | **broken** |
| F1 | The stream misses no write | held | held |
| F2 | The stream is in commit order | held | held |
| F3 | Every delivery is the same | held | held |
| F4 | The stream shows only commits | held | held |
| F7 | A snapshot is of one position | held | held |
| G1 | A global index changes no answer | held | held |
| G7 | A reference table's copies are one | **broken** | held |
| H1 | A statement gives PostgreSQL's answer | **broken** | held |
| H7 | No sequence gives a value twice | held | held |
| H8 | DDL is atomic, and seen at once | held | held |
| I9 | A cursor's rows are one result | held | held |
| J1 | Writes go on while a fault lasts | **broken** | held |
| J2 | Failover needs no control plane | **broken** | held |
| J3 | Every shard becomes whole again | **broken** | held |
| J4 | No process ends by itself | held | held |
| J5 | A shard's copies come to be equal | held | held |
| L6 | A dump has each commit whole or not at all | not checked | held |
| W1 | A statement that sees a commit sees the earlier ones | **broken** | held |
| W6 | A session's reads never go back | held | held |

Of W6, the audit checks only that a session never goes back, and under B4 that no replica shows a lost write. That row held on 0167ef1 by luck: it broke in runs soon after, before its fix.

The audit gives no verdict on the other rows, so they are **not checked** here, on either commit. The list names the tests that cover them.

- A7, A9, A10
- B6, B7
- C7, C9, C10, C11
- D3, D4, D5, D8, D9, D10, D11
- E5, E6, E8, E9, E10, E11, E12, E13, E14, E15, E16
- F5, F6, F8, F9, F10, F11, F12, F13, F14, F15
- G2, G3, G4, G5, G6, G8, G9, G10
- H2, H3, H4, H5, H6, H9, H10, H11, H12
- I1, I2, I3, I4, I5, I6, I7, I8
- J6, J7, J8, J9, J10, J11, J12, J13, J14, J15
- K1, K2, K3, K4, K5, K6, K7, K8, K9, K10, K11, K12, K13
- L1, L2, L3, L4, L5, L7, L8, L9, L10, L11
- W2, W3, W4, W5, W7, W8, W9, W10, W11, W12, W13, W14, W15, W16, W17, W18, W19, W20, W21, W22, W23, W24, W25, W26, W27, W28

## What broke on 0167ef1

| Id | What the clients saw | The bug |
|---|---|---|
| C6, C1, C14, A1 | After a cancel under a savepoint, a retried `UPDATE` committed on two shards of three, or one, or none | [A late resume](../bugs/late-resume-skips-a-shard.md) |
| A1 | `COMMIT` succeeded and the row was gone, when the backend that had only a lock stalled | [An abort that was dropped](../bugs/abort-dropped-too-soon.md) |
| C8, H1 | A batch returned no row, or changed other rows than the first | [Batches](../bugs/batch-changes-other-rows.md) |
| D7 | A replica query showed half of one shard's payment | [Replicas' steps](../bugs/replica-steps-see-half-a-commit.md) |
| D6, A1 | A function's write on a replica session succeeded, and stored nothing | [Writes on replicas](../bugs/writes-sent-to-replicas.md) |
| G7, A1 | The delete of a locked reference row cascaded into an acknowledged row | [Reference locks](../bugs/lock-of-reference-row.md) |
| H1 | One `INSERT`'s serial values did not rise | [Ids](../bugs/orm-objects-get-each-others-ids.md) |
| W1 | A statement showed a write, and not one that was acknowledged before that began | [Order](../bugs/later-commit-without-earlier.md) |
| J1 | With a zone long down, commits stalled for 9.5 s and got 08007 | [The walsender](../bugs/walsender-sleeps-past-a-flush.md) |
| J1 | With two zones cut from each other, clients of the front door kept getting 40001 | [The cut](../bugs/cut-between-two-zones-strands-clients.md) |
| J3, J2 | A seat with a damaged control file never came back, which ended that run. It counts against J2 only because the services were down then | |

No slow deferred trigger across shards ever committed there, and in the listed runs no dump finished, so C12 and L6 could not be checked.

## What was still broken on 0dbc945

`CREATE INDEX CONCURRENTLY` with a new name can get 42P07, which breaks E7. One cause was [a lost answer](../bugs/resent-concurrent-index.md). After that was fixed it came twice more in 18 minutes, each time with another session's
`VACUUM FULL` of the same table inside the build. 309cf9f dealt with [the unfinished index that this makes valid](../bugs/rewrite-inside-a-build.md), and 4673e3a with a build that is cut short three times.

Those two did not end it. On 0dbc945, which has both, it came once in 19 minutes of the audit's load, in round 8 of `--seed 4`:

| Seconds into the round | What happened |
|---|---|
| 12.7 | A session began `CREATE INDEX CONCURRENTLY by_4953 ON loads (n)`. |
| 13.2 | Another, on the same router, began `VACUUM FULL loads`. The fault `kill-primary-in-ddl` began then too, and killed shard 1's primary. |
| 15.5 | The `VACUUM FULL` succeeded. |
| 15.7 | The build got `relation "by_4953" already exists`. |

Its cause was [found and mended later](../bugs/fresh-index-name-taken.md). No check of rows or of the stream failed.

## A tester's own check, on 57ad31e

A model that wrote none of the code read it for ways to break the promises, and wrote its own load and checker. 68 rows held, 11 were broken, and 92 were not checked.
Random faults found none of the 11. Each came from a staged case, and most need no fault.

| Id | The bug |
|---|---|
| A1, C1, H1, H8 | [A lost part opened again](../bugs/lost-part-opens-again.md) |
| E3, H1 | [A key's function wrote twice](../bugs/key-function-writes-twice.md) |
| B6, H1 | [A serializable reader was rolled back](../bugs/serializable-reader-rolled-back.md) |
| C4, C5 | [A deferred check missed a commit](../bugs/deferred-check-misses-a-commit.md) |
| B4, B5, W2 | [An error hid a lost part](../bugs/error-hides-a-lost-part.md) |
| H8 | A router with slow links answered from the schema before an acknowledged change |

There was no violation in 16 minutes of its own load under 22 kinds of fault, in `dev audit --seed 9051 --duration 14m`, in `dev chaos --seed 9052 --duration 4m`, or in 126 kills aimed at builds and rewrites.
Its checker was not tried with planted lies.

## Runs

The first three gave `--binary` a build of 0167ef1, and the first used a draft of the audit, with no check of A2. A seed fixes the faults, and not the timing.

| Commit | Flags of `zoneproof dev audit` | Result |
|---|---|---|
| 0167ef1 | `--seed 1 --duration 5m --clients 16 --requests transfers,reads,locks,inserts,replicas,cursors,ddl,snapshots`, and 18 of the overlapping, lasting and disk faults | 663 violations |
| 0167ef1 | `--seed 1` | 4,401 violations in 3 rounds, and then a shard did not mend |
| 0167ef1 | `--seed 1 --duration 30s --clients 10 --requests transfers,reads,inserts,large-writes --faults stall-lock-only-part,damaged-page,kill-in-large-write` | 2 violations |
| 86fb2af | `--seed 4` | 1 violation in 9 rounds: E7 |
| 8aa4561 | `--seed 5 --duration 8m` | 1 violation in 7 rounds: E7 |
| 0f65ff7 | `--seed 6 --duration 90s --round 90s --clients 18 --requests transfers,reads,inserts,replicas,references,large-writes,snapshots --faults damaged-page,damaged-wal,damaged-control-file,failed-syncs,full-disk,old-disk,old-disk-and-lost-mark,vouch,reboot-all,reboot-shard-in-large-write,wipe-primary,cut-primary` | No violation |
| 0dbc945 | `--seed 4` | 1 violation in 10 rounds: E7. 319,738 requests, and 86 faults of all 45 kinds |
| 0dbc945 | `--requests ddl,large-writes,locks --faults stall-lock-only-part,switchover --duration 3m` | No violation in 3 rounds. 17,289 requests and 20 faults |
| 0dbc945 | `--seed 5 --duration 6m` | No violation in 5 rounds. 179,717 requests, and 47 faults of all 45 kinds |

Beside those three ran `zoneproof dev chaos --duration 12m --shards 2 --rate 200`, also of 0dbc945. It passed, with 281 faults, 138 elections, 23,511 checkouts, 116,726 reads and 19,336 transfers across shards.
The longest recovery took 3.3 s. Each of the four was run once, and finished.

## What the audit cannot see

- A kill keeps the page cache. So it can't tell whether a sync that follows a failed one has stored anything, or what a power cut would leave.
- It vouches only for intact disks, damages one seat at a time, and loads no dump.
- It is one role, of one release, with no row security.
- The test in CI sends no large writes, DDL, dumps, deferred triggers or mixes, to stay short.

## What the manual of 0167ef1 allowed

Part W of the list comes from the places where that manual promised less than the design's own words. These admitted a loss or a wrong answer.

| Id | It allowed |
|---|---|
| W1, W17 | A statement that sees the later of two commits and misses the earlier; a snapshot for each step of a batch |
| W2, W5 | Results that are provisional until the transaction ends; a block or a cursor that is older than 5 s |
| W3, W25 | Lost writes after a restore of memory and disk, or a vouch for an old disk; a corrupt page on all three seats |
| W6, W7 | Replicas that show a write that is then lost, another order, half a transaction, or an older state than before; a token that misses an 08007 |
| W11 to W14 | Changes that are dropped, omitted or reordered; another shard's position; rows that differ from `to_jsonb` |
| W15, W16, W26, W27 | One shard's answer for the whole; code that is believed, or runs after the last check; sessions that statistics leave out |
| W18, W21, W23 | Locks that differ from PostgreSQL's; indexes left by a statement that failed; a live dump with part of a transaction |

The rest allowed only a wait, a refusal or another error than the contract's.

## A second tester's check, on c735272

A model that wrote none of the code ran the checks below, three clusters at a time, on a 32-core machine that other work kept busy. 58 rows held, 11 were broken, and 102 were not checked.
Random faults broke none. Each break is a [known issue](../../README.md#known-issues), and came from a staged case.

| Run | Result |
|---|---|
| `dev audit --seed 4` | No violation in 10 rounds, and all 50 of its rows held. 172,587 requests, and 71 faults of all 45 kinds |
| `dev audit --faults vouch,switchover --duration 3m` | No violation in 196,168 requests and 20 faults. But it exited with 1, since no dump without `--live` finished |
| `dev chaos --shards 2 --rate 200 --duration 20m` | Passed, with 393 faults, 207 elections and 23,732 transfers across shards. The longest recovery took 5.8 s |
| The first tester's load and checker, for 5 minutes | No violation in 38,172 requests, under 22 kinds of fault. 27 requests took over 11 s. The three that it printed began as a router was frozen for 20 s, and the rest were not traced |
| Random transactions beside DDL and failovers, twice for 90 s | No violation in 4,884 commits. The first run added cancels and slow links, and its own cancels ended three of its ten clients |
| The seven cases that broke rows on 57ad31e | Six are right. The far router is still wrong |
| The first tester's spot checks | All held |
| The requests of the known issues, quiet and then as primaries were killed under load; a slow reader; a zeroed page | Each showed its bug |

The audit kept no message of the dumps that failed. In a short run that logged them, the one dump without `--live` was ended after 23 s by the audit's own DDL, which L6 allows.

| Broken | What the clients saw | The bug |
|---|---|---|
| A8, B2 | A seat with a zeroed page became the primary, and counted 1,815 of 2,000 rows | [Damage](../bugs/damage-that-no-checksum-shows.md) |
| H1, H5, W16 | A declared function counted 13 of 30 rows, and another's held cursor gave 34000 | [Declarations](../bugs/untrue-declaration.md), [cursors](../bugs/held-cursor-in-code-vanishes.md) |
| C10, H1, W15 | One transaction had two times, and one had two ids | [The word](../bugs/stored-time-word.md), [ids](../bugs/code-tells-of-one-shard.md) |
| H1 | Serial values out of order; another shard's OID; text from a binary cursor; a reset to the server's default | [Serials](../bugs/serials-out-of-order.md), [OIDs and cursors](../bugs/unseen-oids-and-binary-cursors.md), [resets](../bugs/null-setting-ignores-startup.md) |
| C8, W18 | A batch locked a row that it left out | [Spare locks](../bugs/batch-locks-spare-rows.md) |
| E11 | A client that read 2 kB a second lost its lock to a waiter | [Slow readers](../bugs/slow-reader-taken-for-idle.md) |
| H8 | A router with links 100 ms slower answered by the old schema, in 9 of 10 tries | [Far routers](../bugs/far-router-describes-old-schema.md) |

- **Held** in the audit: A1, A2, A3, A4, A5, A6, B1, B3, B4, B5, C1, C2, C3, C4, C5, C6, C12, C13, C14, D1, D2, D6, D7, E1, E2, E3, E4, E7, F1, F2, F3, F4, F7, G1, G7, H7, I9, J1, J2, J3, J4, J5, L6, W1, W6.
- **Held** in one try, some only in part: A10, B6, C9, D4, D5, E6, E8, E10, E13, I1, I4, I5, I7.
- **Not checked:** all other rows. Nor were the two known gaps of the stream staged, after an unrecorded vouch and in a rollback to 0.1.0, so F1 and F4 held only without those.

## A third tester's check, on 047663a

A model that wrote none of the code ran the audit and chaos, and wrote 68 staged checks for the rows that those leave out. Of the 171 rows, 137 held, 30 were broken, and 4 were not checked.
It ran two clusters at a time, on a machine that other work kept at a load of 100 to 220. The audit's random faults found one new bug, which breaks D1.

| Run | Result |
|---|---|
| `dev audit --seed 31207` | 2 violations of D1 in 10 rounds, and its other 49 rows held. 184,700 requests, and 66 faults of all 45 kinds |
| `dev audit --faults vouch,switchover --duration 3m` | Passed, with 41,759 requests |
| `dev chaos --seed 31208 --shards 2 --rate 200 --duration 12m` | Passed, with 216 faults, 104 elections and 10,768 transfers across shards. The longest recovery took 5.3 s |
| 27 checks of SQL, sessions, privileges and the stream's lines | 14 of them ran again while 24 primaries were killed. Merged queries and users' code were compared with a stock PostgreSQL |
| 18 checks with a staged fault each, and 11 of the known issues and strongest readings | These and the 27 ran beside recorded inserts across shards. None of over 25,000 was lost, doubled or partial |
| 12 checks with clusters of their own | Retention, dumps and loads, old data, a full router, a hot key, and a vouch. Three had hosts and three control planes: an upgrade from 0.1.0 and its rollback, a lost machine, and a new authority |

Some checks first failed by a mistake of their own, and were mended and run again. They were not tried with planted lies.

| Broken | What the clients saw | The bug |
|---|---|---|
| D1 | A shard that was down between the two phases came back, and its replicas gave the old row 9 to 30 s after another shard had shown the commit | [New](../bugs/replica-misses-decided-commit.md) |
| F1, F6 | After a failover in a rollback to 0.1.0, a copy lacked 80,101 of 200,001 rows, with no `rows_changed` | [Rollback](../bugs/stream-loses-rows-in-rollback.md) |
| F13 | A vouch that lost nothing, just after an upgrade, gave every consumer 72000 | [Dropped logs](../bugs/true-vouch-drops-earlier-logs.md) |
| A8, B2, C8, C10, E11, H1, H5, H8, W15, W16, W18 | The same as on c735272, above | |

The other broken rows are aims of part W, where the list or the manual already says that the product does less:

| Broken | What the clients saw |
|---|---|
| W2 | A transaction on a fenced primary read a row as it was before an acknowledged write. Its `COMMIT` got 08007 |
| W3, W4 | A vouch for an old disk lost a write. With a zone down, a rebooted primary took none without a vouch |
| W5, W6 | A `REPEATABLE READ` block on a replica lacked a row that was 6.5 s old. 102 replica reads showed half of a transaction across shards |
| W9, W19 | A write that came over 2 s into an outage got 40001 at once. A lost advisory lock ended its connection |
| W11, W12, W14 | A late consumer got 72000. A deferrable key's insert came after a later line. A `timestamptz` was in UTC |
| W21, W22, W23 | A build that timed out left an invalid index. An advisory lock put off a switchover. The only backup is a dump |
| W25, W27 | A seat took on the only copy's corrupt page. Statistics left out an old router's client, and `reltuples` beside `tableoid` was shard 0's |

- **Held** in the audit: A1 to A6, B1, B3 to B5, C1 to C6, C12 to C14, D2, D6, D7, E1 to E4, E7, F2 to F4, F7, G1, G7, H7, I9, J1 to J5, L6, W1.
- **Held** in a staged check, mostly in one or two tries: A7, A9, A10, B6, B7, C7, C9, C11, D3 to D5, D8 to D11, E5, E6, E8 to E10, E12, E13, E16, F5, F8 to F12, F14, G2 to G6, G8 to G10, H2 to H4, H6, H9, H11, H12, I1 to I8,
  J6 to J8, J10, J11, J13, J14, K3 to K9, K11 to K13, L1, L2, L5, L7 to L11, W17, W20, W26.
- **Held in part:** E14 and E15, for seven limits and with no stopping router; F15, with no slowing of writes seen; H10, with psql, pgbench and psycopg; J9 and L4, with no older or wrong topology; K1, from one machine; K2, for the manual's own examples; L3, with no migration cut short;
  W7, with no 08007; W8, behind an unsettled commit; W10, for three small commits; W13, with no equal positions; W28, for the hot key alone.
- **Not checked:** J12 and W24 need a fleet, K10 a second machine, and J15 a fresh one.

The checks of SQL, faults and known issues were repeated on 102d0c7, and broke no other row. There the cases behind D1, F1, F6, F13 and H8 were right, and so were the serials.

### Why a run can finish no dump

It is luck, and has nothing to do with vouches. A dump reads the schema before it takes its locks, and the audit runs DDL about every 2 s, also in the extra time that it gives a request which has never succeeded.
Of eight dumps without `--live` in three minutes, two finished, two used up the audit's 25 s, and four got 40001 inside `pg_dump`. The dump retries its own 40001 at that stage, but doesn't recognize `pg_dump`'s. L6 allows all of this.

## A fourth tester's check, on 0d2ba70

A model that wrote none of the code repeated the third check after its fixes. Of the 171 rows, 144 held, 22 were broken, and 5 were not checked. It found no new bug.
It ran four clusters at a time, on a machine at a load of 110 to 170. Each run was made once, and no later commit was checked.

| Run | Result |
|---|---|
| `dev audit --seed 31207`, which broke D1 on 047663a | No violation in 9 rounds, and all 50 of its rows held. 157,344 requests, and 65 faults of all 45 kinds |
| `dev chaos --seed 41311 --shards 2 --rate 200 --duration 20m` | Passed, with 381 faults, 195 elections and 18,945 transfers across shards. The longest recovery took 7.6 s |
| The third tester's staged checks, unchanged | They found every break below but F15. Of 27,171 recorded inserts beside them, none was lost, doubled or partial |
| The four cases behind D1, F1, F6 and F13 | All are right. After a failover in a rollback the copy still lacks rows, but the stream now says `rows_changed` |
| 58 of the 142 scripts that showed the bugs of 0167ef1 | All are right: the 41 of the worst bugs, and 17 of wrong answers. One was changed to find its backend by `zoneproof.backend_pid()`. Time ran out before the other 84, which include all those of dumps and hangs |

| Broken | What the clients saw | The bug |
|---|---|---|
| A8, B2 | A seat with a zeroed page became the primary, and counted 1,815 of 2,000 rows | [Damage](../bugs/damage-that-no-checksum-shows.md) |
| H1, H5, W16 | A function with an untrue declaration counted 13 of 30 rows | [Declarations](../bugs/untrue-declaration.md) |
| C10, H1, W15 | One transaction had two times, and one had two ids | [The word](../bugs/stored-time-word.md), [ids](../bugs/code-tells-of-one-shard.md) |
| F15 | One read on a shard that held back writes stopped its stream. Another tester showed that on this commit; the staged check doesn't try it, and passed | [The full slot](../bugs/reads-drop-the-full-slot.md) |
| W2 to W4, W6, W9, W11, W12, W14, W19, W21 to W23, W25, W27 | The same as on 047663a, above | |

- **Held** in the audit: A1 to A6, B1, B3 to B5, C1 to C6, C12 to C14, D1, D2, D6, D7, E1 to E4, E7, F1 to F4, F7, G1, G7, H7, I9, J1 to J5, L6, W1.
- **Held** in a staged check, mostly in one or two tries: A7, A9, A10, B6, B7, C7, C9, C11, D3 to D5, D8 to D11, E5, E6, E8 to E10, E12, E13, E16, F5, F6, F8 to F14, G2 to G6, G8 to G10, H2 to H4, H6, H8, H9, H11, H12, I1 to I8,
  J6 to J8, J10, J11, J13, J14, K3 to K9, K11 to K13, L1, L2, L5, L7 to L11, W17, W20, W26.
- **Held in part,** within the same bounds as on 047663a: E14, E15, H10, J9, K1, K2, L3, L4, W7, W8, W10, W13, W28.
- **Held in part,** since the cases that broke them are now right, but narrower [known issues](../../README.md#known-issues) remain and were not staged: C8, E11, W18.
- **Not checked:** J12, J15, K10 and W24, as before. W5's check passed, but it takes any error for a pass and tries no cursor.

The checks are older than most of the known issues, so a row that held here can still be broken by one of those.

## A fifth tester's check, on 96774cc

A model that wrote none of the code repeated the staged checks, and added some for the known issues that they left out. Of the 171 rows, 138 held, 29 were broken, and 4 were not checked. The break of F5 was new.
It ran two clusters at a time, on a machine at a load of 60 to 440. Most staged checks ran once, and none was tried with planted lies.

| Run | Result |
|---|---|
| `dev audit --seed 52001` | No violation in 9 rounds, but A4 was not checked. It held in 45 s of `--seed 52003 --faults vouch,switchover` |
| `dev chaos --seed 52004 --shards 2 --rate 200 --duration 2m` | Passed, with 23 elections |
| Its own load and checker, under overlapping faults and small limits on WAL | No violation in 27,887 requests of two runs. Another gave no verdict, since the checker lost its connection to a seat. That was not traced |

| Broken | What the clients saw | The bug |
|---|---|---|
| A8, B2, C10, H1, H5, W15, W16 | The same as on 0d2ba70, above | |
| C5, H1 | A trigger missed a commit that its `COPY` or its cascade waited for | [`COPY`](../bugs/copy-fires-triggers-shard-by-shard.md), [cascades](../bugs/cascades-fire-triggers-shard-by-shard.md) |
| C8, W18 | A batch of two rows held four more | [Spare locks](../bugs/batch-locks-spare-rows.md) |
| E11 | A client that read 2 kB a second lost its lock | [Slow readers](../bugs/slow-reader-taken-for-idle.md) |
| F5 | A line was not JSON, after a type's field was dropped under an open writer | [New](../bugs/dropped-field-garbles-lines.md) |
| F15 | After one read on a shard that held back writes, a later write never reached the stream | [The full slot](../bugs/reads-drop-the-full-slot.md) |
| G7, H1 | A function raised its error by a copy that a vouch had left behind | [Vouches](../bugs/vouch-splits-reference-table.md) |
| H1, W15 | A sum and a `max` differed among copies; a function's serials were out of order; `current_query()` was rewritten | [Copies](../bugs/order-of-copies-splits-subquery.md), [serials](../bugs/serials-out-of-order.md), [the text](../bugs/current-query-is-rewritten.md) |
| H1, W18 | 40P01 for an upsert, and for `FOR UPDATE` of a reference row | [Order](../bugs/sorted-locks-deadlock.md), [reference locks](../bugs/reference-lock-deadlocks.md) |
| W2 to W6, W9, W11, W12, W14, W19, W21 to W23, W25, W27 | The aims of part W, as on 047663a | |

- **Not checked:** J12, J15, K10 and W24, as before.
- **Held:** all other rows, in part where they were on 047663a. K3 and D8 held at a second try, after the first got 40001 at a load of 440. E13's known issue, a `SET` while shard 0 held back writes, was not staged.

## A sixth tester's check, on 5af0fe4

A model that wrote none of the code repeated the fifth check after its fixes. Of the 171 rows, 141 held, 26 were broken, and 4 were not checked. It found no new bug.
It ran up to four clusters at a time, on a machine at a load of 50 to 160. Each run was made once. No later commit was checked, such as 59cb928, which changes how a policy's ties are broken.

| Run | Result |
|---|---|
| `dev audit --seed 61102` | No violation in 9 rounds, and all 50 of its rows held. 194,384 requests, and 77 faults of all 45 kinds |
| `dev chaos --seed 61101 --shards 2 --rate 200 --duration 30m` | Passed, with 541 faults, 280 elections, 55,167 checkouts and 37,498 bundles sold across shards. The longest recovery took 6.8 s |
| The fifth tester's load and checker, for 5 minutes, with no fault of a disk | No violation in 38,865 requests and 488,698 lines of the stream. Four requests took over 11 s. The three that it printed began as a router was frozen for 20 s |
| The staged checks, unchanged | Of 32,744 recorded inserts beside them, none was lost, doubled or partial. Those that broke C5, F5, F15 and G7 on 96774cc now pass |
| Two new staged checks | A reference table's cascade broke C5. The old check of `current_query()` and of code's OID ran on an empty table, since its insert is now refused. With rows, the text was wrong and the OID right |

| Broken | What the clients saw | The known issue |
|---|---|---|
| A8, B2 | A seat with a zeroed page became the primary, and counted 1,815 of 2,000 rows | [Damage](../bugs/damage-that-no-checksum-shows.md) |
| C5, H1 | A trigger missed a commit that a reference table's cascade waited for | [Cascades](../bugs/cascades-fire-triggers-shard-by-shard.md) |
| C8, W18 | A batch of two rows held four more | [Spare locks](../bugs/batch-locks-spare-rows.md) |
| C10, H1, W15 | One transaction had two times, and one had two ids | [The word](../bugs/stored-time-word.md), [ids](../bugs/code-tells-of-one-shard.md) |
| E11 | A client that read 2 kB a second lost its lock | [Slow readers](../bugs/slow-reader-taken-for-idle.md) |
| H1, H5, W16 | A function with an untrue declaration counted 13 of 30 rows | [Declarations](../bugs/untrue-declaration.md) |
| H1, W15 | A sum and a `max` differed among copies; a dynamic `RESET` gave the server's default; `current_query()` was rewritten | [Copies](../bugs/order-of-copies-splits-subquery.md), [resets](../bugs/null-setting-ignores-startup.md), [the text](../bugs/current-query-is-rewritten.md) |
| H1, W18 | 40P01 for an upsert, and for `FOR UPDATE` of a reference row | [Order](../bugs/sorted-locks-deadlock.md), [reference locks](../bugs/reference-lock-deadlocks.md) |
| W2 to W6, W9, W11, W12, W14, W19, W21 to W23, W25, W27 | As on 047663a | None. They are aims, where the list or the manual says that the product does less |

- **Held:** A1 to A7, A9, A10, B1, B3 to B7, C1 to C4, C6, C7, C9, C11 to C14, D1 to D11, E1 to E10, E12, E13, E16, F1 to F14, G1 to G10, H2 to H4, H6 to H9, H11, H12, I1 to I9,
  J1 to J8, J10, J11, J13, J14, K3 to K9, K11 to K13, L1, L2, L5 to L11, W1, W17, W20, W26. After a failover in a rollback to 0.1.0, a copy still lacks rows, and the stream says `rows_changed`.
- **Held in part,** within the same bounds as on 047663a: E14, E15, H10, J9, K1, K2, L3, L4, W7, W8, W10, W13, W28. So did F15, where the stream now outlasts a read while writes are held back.
- **Not checked:** J12, J15, K10 and W24, as before.

By reading, [known issues](../../README.md#known-issues) also break these rows, in ways that no staged check tries. The counts above take A1, C14, H10, I8 and J5 as held.

| Row | The known issue |
|---|---|
| A1, J5 | [Damage](../bugs/damage-that-no-checksum-shows.md) that a write passes on loses rows on all seats. A seat that differs stays so until an operator chooses |
| C14 | The breaks of C5, C8 and C10, inside a transaction that mixes features |
| H10 | [A new overload](../bugs/overload-breaks-prepared-statement.md) fails a prepared statement |
| I8 | Dynamic SQL reads [one shard's sizes and counters](../bugs/code-tells-of-one-shard.md) |
| H1, in more ways | [A policy's ties](../bugs/order-of-copies-splits-subquery.md), [a trigger's serials](../bugs/serials-out-of-order.md), [defaults of the clock](../bugs/clock-defaults-out-of-order.md), [OIDs](../bugs/unseen-oids-and-binary-cursors.md) and the overload |

## A seventh tester's check, of 0.3.0

A model that wrote none of the code added the rows of 0.3.0, and checked what random faults can. Of the 194 rows, 63 held, 6 of them in part. None broke, and 131 were not checked.
It did not repeat the staged checks, which found nearly all of the breaks above, so these counts can't be compared with those. It ran one cluster at a time, at a load of 50 to 90.

| Run | Commit | Result |
|---|---|---|
| `dev audit --seed 70301 --duration 8m` | 2f5696f | No violation in 8 rounds. 134,156 requests, and 61 faults of all 45 kinds |
| `dev chaos --seed 70302 --duration 4m` | 1a312b6 | Passed, with 106 faults and 64 elections. The longest recovery took 4.0 s |
| `dev restores --seed 70303 --shards 3 --moments 8 --skewed 2` | 1a312b6 | All 10 restores agreed with the record |
| Its own six clients and checker, twice | 1a312b6, a28fc7f | No violation in 15,594 requests under 62 faults, or in 7 restores |

Those clients inserted and copied rows with a serial, `uuidv7()` and both clocks as defaults, under an audit trigger, and called dynamic SQL with a true and an untrue declaration. Primaries, zones and routers were lost meanwhile.
Six times a killed primary had a page zeroed. Each had it back within 4 s of its start, and no other seat raised an alarm. The checker found five planted lies, and a restore's moment that was given wrongly either way.
In the first run it missed one lie, an early `now()` planted in a session's first request, which had nothing to go back from. An earlier start of that run ended with no verdict, by a wrong path in the tester's script.

- **Held** in the audit: A1 to A6, A8, B1 to B5, C1 to C6, C8, C12 to C14, D1, D2, D6, D7, E1 to E4, E7, F1 to F4, F7, G1, G7, H1, H7, H8, I9, J1 to J5, L6, W1, W6.
- **Held** in the other runs: C10, H13 to H15, M1, M2, W23.
- **Held in part:** A12, for zeroed pages; H9, in three faults; H17 and W16, for one untrue declaration; I10, with clocks that agree; M3, for tokens and positions.

| Not checked | Why |
|---|---|
| J12, W24 | They need a fleet |
| B8, J15, J16, K10 | They need another ICU, a fresh machine, a wrong clock and a second machine |
| A7, A9 to A11, A13, B6, B7, C7, C9, C11, D3 to D5, D8 to D11, E5, E6, E8 to E16, F5, F6, F8 to F15, G2 to G6, G8 to G10, H2 to H6, H10 to H12, H16, H18, I1 to I8, J6 to J11, J13, J14, K1 to K9, K11 to K13, L1 to L5, L7 to L13, M4 to M8 | Each needs a staged case, and there was no time. The list names their tests |
| W2 to W5, W7 to W15, W17 to W22, W25 to W29 | Likewise. Many are aims that the product is known to miss |

By reading, the [known issues](../../README.md#known-issues) still break these, in ways that no run tried: B2, H3 and H7 on a disk that loses a write; C8, E11, H1, H10, H12 and M4.

The same tester repeated these on a2efb86, which has the last fixes, beside a run of the whole suite:

| Run | Result |
|---|---|
| `dev audit --seed 70311 --duration 8m` | No violation in 157,555 requests and 62 faults. A8 was not checked, since the fault that damages a page failed with an unexpected EOF, which was not traced |
| `dev chaos --seed 70312 --duration 8m` | Passed, with 183 faults and 105 elections. The longest recovery took 4.2 s, and 4 of 37,665 checkouts were given up |
| `dev audit --seed 70313 --faults damaged-page,switchover --duration 90s` | Not a pass: the tester's limit of 280 s ended it, since its dumps kept failing or timing out. They do so on release 0.2.0 too, in three of three runs of 30 s with switchovers. A8 held through four damaged pages |

## An eighth tester's check, on ae41fce

A model that wrote none of the features added their rows, and gave the audit `--door`. Of the 205 rows, the 52 that the audit judges all held. The other 153 got no verdict of their own.
It ran two clusters at a time, with data in memory, at a load of 12 to 90. Each run was made once.

| Run | Result |
|---|---|
| `dev audit --door --seed 80311 --duration 8m` | No violation in 121,698 requests and 58 faults. The staged switchover was put off by an open transaction |
| `dev audit --seed 80313 --duration 2m`, with 12 faults of routers, zones, outages, vouches and copies | No violation in 68,211 requests and 15 faults. 47 rows held |
| `dev chaos --door --seed 80312 --shards 2 --rate 200 --duration 2m` | Passed, with 48 faults and 25 elections. 3,882 checkouts were served, and 61 were given up, which was not traced |
| `dev chaos --seed 80314 --shards 2 --rate 200 --duration 2m` | Passed, with 36 faults and 25 elections. No checkout was given up |

**One break of J8, on 1982c94, which the tester mended.** Two lone inserts behind a door got 08007. When DDL made a write run again, its refused first attempt counted as a commit of the round, so the door was told "unknown".
`TestSessionsMove` now stages that. The same run's 12 reported violations were the new checker's own: connections that an earlier kill of the door had closed, and the documented 57P03 for a held cursor.

**Dumps.** A dump reads the schema by two runs of `pg_dump`, which took 3 to 7 s each under the audit. Under its faults, drills and DDL a dump began again up to three times, and so used up the audit's 25 s. L6 allows that.
On one idle shard a dump took 0.9 to 1.1 s, and 0.8 to 1.3 s with 0.2.0. The audit now stops its DDL in its extra time. Most dumps still fail there, so a short run on a busy machine may yet finish none.

**Not checked:** every row that needs a staged case, a fleet, a second machine or a wrong clock; upgrades, security and backups; HAProxy; and real disks. Of the new rows, that means A16, C15, H19 to H21, J17 and K14.
A14, A15, H14, I11 and I12 were exercised only in part, under other rows. No run confirmed that keys were drawn ahead, or counted how often locks were spread.

## A ninth tester's check, on cf68d8d

A model that wrote none of the features added their rows, and five families of requests to the audit. Of the 220 rows, 122 held, many of them only in part. L15 was broken, and 97 got no verdict.
Each run had 2 or 3 shards, at a load of 65 to 220. All but the first had their data in memory. A trip is a slice's move to another shard and back.

| Run | Commit | Result |
|---|---|---|
| `dev audit --seed 4101 --duration 30m` | 31d4ba0 | No violation in 379,270 requests, 154 faults of all 50 kinds, and 62 trips |
| `dev chaos --door --seed 4102 --rate 200 --duration 6m` | 31d4ba0 | Passed, with 85 faults and 86 steps. 11 checkouts were given up |
| `dev audit --door --seed 4105` | Just before fba91c6 | No violation in 271,480 requests, 55 faults, 19 trips and 46,578 cached reads |
| `dev audit --seed 4106 --duration 7m`, with no DDL and 14 kinds of fault | The same | No violation in 70,145 requests, 88 faults and 40 trips |
| `dev restores --shards 2`, 11 times | The same | **Two failed**, as below |
| `dev audit --seed 4201 --duration 6m` | cf68d8d | No violation in 273,533 requests, 39 faults, 17 trips and 56,024 cached reads |
| The same with `--door --seed 4202` | cf68d8d | No violation in 236,179 requests, 44 faults, 13 trips and 40,808 cached reads |
| `dev chaos --seed 4203 --rate 200 --duration 6m` | cf68d8d | Passed, with 116 faults and 131 steps. 10 checkouts were given up |
| The same with `--door --seed 4204` | cf68d8d | Passed, with 125 faults and 132 steps. None was given up |
| `dev restores --seed 4205 --shards 2 --moments 2 --skewed 4` | cf68d8d | All 6 restores agreed with the record |

| Found | What the clients saw | State |
|---|---|---|
| M2 was broken | After a restore with clocks 1 s apart, a lookup missed an order | [Fixed](../bugs/restore-misses-an-entry.md), by the tester |
| L15 is broken | The cluster took writes during `load --follow`'s copy, and lost some | [Fixed](../bugs/follow-takes-early-writes.md) |
| E4 or W8 is in doubt | In one sale of `dev restores --seed 4107`, four statements got no answer for 10 s | Not traced. That command didn't say which, and now does. No node logged one over 3.6 s, and 11 more sales had none |

**The checks had grown weaker with moves.** The audit skipped two for every key that had ever moved. They now use the shard on which each row was written, and pass over only a token's read of several keys of which one has moved.
Chaos would have missed an event that a move left behind whole, and now asks for each event's shard. The audit also took a moved row for its last writer's next line, and so reported a true stream twice.
Its moves are still few, two to six trips a minute, since they wait for absent replicas and for DDL.

**The cache.** Under the old requests, no node had a hit when it was sampled. With `crowds`, a build whose cache ignores changed keys gave 2,178 violations in 15 s. One that only skips the second look, at the gate, went unnoticed for 40 s.

**Dumps.** With writers, a drill due every 5 s and, for half of them, moves, all 16 dumps had every row and a true sum, in 3 to 20 s. But DDL or a failover makes a dump fail or begin again, so either starves it if it comes more often than a dump takes. L6 allows that.
Under the audit, one `pg_dump` took 8 to 15 s of the 25 s. The mixes went on with their DDL in the extra time, and now stop.

- **Held** in the last two audits: all 89 rows that the list gives to the audit, and N3.
- **Held** in `dev restores`, after the fix: M1 to M3, W23.
- **Held** in a staged case, with one try on cf68d8d and no planted lie: C9, D3, D9, D10, E9, E11, F5, F8, F10, G5, G9, H2, H5, H9, H12, H16, H17, H19, H22, I4, I6 to I8, L8, L9, L14, N5, N6.

The [known issues](../../README.md#known-issues) break C8, E11, H1, H10, H22 and M4 in ways that no run tried. The list names the tests of the rest:

| No verdict | Why |
|---|---|
| A11 to A13, W25, W29 | They need a disk that loses a chosen write, or damage that is placed for them |
| A16, A17, N8, W3 | They need a vouch for an old disk, whose losses these checkers would take for violations |
| A7, A9, A10, A14, A18, D11, E10, J6, J7, J11 | The faults pass through these, but a client's record shows only that nothing was lost, and not by what means |
| B7 | The record doesn't say which node answered |
| B8, H18, J12, J15, J16, K10, W24 | They need another collation, a fleet, a fresh machine, a wrong clock or a second machine |
| L1 to L5, L10 to L13, N9, W27 | They need an upgrade, or an earlier release |
| F9, F11 to F15, H10, M4 to M8, W5, W7, W10, W13, W16, W17, W26 | Each needs a staged case, and there was no time |
| W2, W9, W11, W12, W14, W15, W18, W19, W21, W22 | They are aims that the product is known to miss |
| C11, C15, E12 to E16, H21, J9, J10, J13, J14, J17, K1 to K9, K11 to K14, N7, W8, W20, W28 | They concern waits, operation or security |

## A tenth tester's check, from 13541df to 01c4338

A model that wrote none of the product staged the rows that the last check had left out. Of the 224 rows, 196 held, many of them in part and in one try. None is broken, and 28 have only a reason.
The clusters had their data in memory, and shared 16 cores at a load of 65 to 170. Beside most of the longer runs, clients recorded inserts across shards and read each back through any router. That checker found two planted lies each time.

| Run | Commit | Result |
|---|---|---|
| `dev audit --door --seed 5101 --duration 6m` | 13541df | No violation in 240,042 requests and 35 faults |
| `dev audit --seed 5201 --duration 8m`, and 100 s of seven kinds of fault | 390662a | No violation in 385,302 requests and 58 faults. Between them, the audits held all 91 of their rows |
| `dev chaos --door --seed 5204 --rate 200 --duration 5m` | 390662a | Passed, with 57 elections and 94 steps |
| `dev restores --seed 4107 --shards 2` | 13541df | All 4 restores agreed with the record |
| Hosts of 0.2.0 under a sale: an upgrade, a rollback with no registry, and an upgrade while the control plane and two nodes were killed | 01c4338 | No client got an error, and the longest write took 0.51 s. After a split, both ways back were refused |
| Zones killed and restarted on either release, with cuts and pauses, under 0.2.0's audit | 13541df | No violation in 53,842 requests |
| 18 shards on 18 hosts, with three members of etcd | 13541df | A drain moved six primaries in 1.5 s with no error, five of them at once. Drains outlasted the control plane's and nodes' deaths. All 84 topologies agreed after a frozen router, an old etcd and an empty one |
| 12 transactions of DDL there, while primaries or their router were killed | 13541df | Ten committed, two lost their connection and left nothing, and all 54 seats agreed. Some kills may have come after the commit |
| A topology of 4,096 shards, compressed into a real etcd | 13541df | It came back the same |
| Two roles' hot reads through a door, after 20 changes: writes, DDL, policies, grants, moves, a reboot and switchovers | 13541df | Each agreed with the primary. The nodes' caches were on, but which reads hit is not known |
| `load --follow` through a door and reboots, with a client on both sides | 01c4338 | Nothing was lost or doubled. A restore of its middle refused to follow on. On 13541df the known loss of early writes showed |

It found one new bug, which loses nothing: [a refused insert can stop a followed load](../bugs/refused-insert-stops-follow.md).

**Neither unexplained sighting came back.** Two sales through 470 failovers, with cuts and pauses, left no statement unanswered for 10 s, and no shard without a primary for over 2.3 s.
One checkout took 24 s with its retries, when the cores were fullest. In 51 losses of a zone within 0.7 s of a switchover, writes resumed within 2.2 s.
Three times `switchover` said that a shard had no primary, though none lacked one for that long. Its own router was probably the one cut off.

**Failures that were the checks' own.** Each check was mended and run again.

- One took 0.75 s of an empty stream for its end, across a drill, and missed four rows. It now reads up to a marker. Another gave 270 MB of lines only 6 s.
- One compared the stream's first batches, whose sizes vary. One killed a node twice, which rightly halted the upgrade. One never reconnected to a router that had been cut off.
- One expected a garbled page to be found while PostgreSQL still had it in memory. It was not, in two minutes. The manual doesn't promise that.
- Four more failed to stage their case: no crowd for the cache, no prepared part, too few clients, and a text that `pg_stat_statements` didn't show.

The [known issues](../../README.md#known-issues) break C8, E11, H1, H10 and M4 in ways that no run tried. These got no verdict:

| No verdict | Why |
|---|---|
| A13, A18 | They show only on a shard of several GB, whose reading takes long enough |
| A19 | The first comparison comes 15 to 30 minutes after a node starts |
| J12, J15, J16, K10, W24 | They need a fleet, a fresh machine, a node with a wrong clock, or a second machine |
| W2, W3, W5, W9, W11, W12, W14, W15, W18, W19, W21, W22, W27 to W29 | They are aims that the list says are missed |
| E16, J18, K11, K12, L12 | They concern overload, operation or security, and were not staged |

## An eleventh tester's check, on 63d4384 and a335a94

A model that wrote none of the product made one pass on each commit. No run found a loss or a wrong answer. **J4 broke once**, when [a killed primary's replay panicked](../bugs/replay-meets-invalid-pages.md).
The clusters had their data on disk, and shared 22 cores at a load of up to about 125. Each audit and each run of chaos had moves, and added a shard. The fix of `ON CONFLICT` in 159c703 came after both passes, and neither found that bug.

| Run | 63d4384 | a335a94 |
|---|---|---|
| `dev audit` | `--seed 6101 --duration 12m`: no violation in 515,086 requests | `--door --seed 6201 --duration 30m`: no violation in its first 13 rounds |
| `dev chaos --rate 200` | `--door --seed 6102 --duration 12m`: **failed** on the panic, with 125 elections and 143 moves | `--seed 6202 --duration 30m`: no failure in its first 20 minutes |
| `dev restores --shards 3 --rate 200 --duration 2m --skewed 4`, seeds 6103 and 6203 | All 54 agreed with the record | All 54 agreed |
| The tester's own clients | No violation in 37,135 requests, 48 faults, 137 moves and a join | None in 19,303 requests, 56 faults, 61 moves and a join |
| Restores to random moments of those clients' run | All 50 agreed with the record | All 50 agreed. Three more were refused, as documented, since the new shard had no base backup yet |
| 66 staged cases | 50 were right | 51 were right |

**The tester's clients** covered H23, H24 and N10, and M1 and M2 with moves, which `dev restores` doesn't make. Half of the ten used a door.

- They raced for unique codes by `INSERT`, `ON CONFLICT`, `UPDATE` and `INSERT ... SELECT`, and stored children as their parents were deleted, under cascading, deferred and unsharded foreign keys. Each 23505 and 23503 needed a reason in the record.
- They transferred money by a join across shards, copied all balances under another key, drew `nextval` in updates, and inserted under `LOCK` where no row existed.
- Primaries, routers, zones and the door were killed, paused and cut. Primaries were also rebooted, and given old or empty disks.

On a335a94 the checker found five planted lies, and the streams' 146,737 lines reproduced the tables. On 63d4384 it crashed on a request that had failed at `BEGIN`, and was mended and run on the saved record.
So that run's streams and live reads went unjudged. An earlier one of 5,759 requests had passed those checks too.

**The staged cases.** Fourteen ask for SQL that is not supported, and get an error. One wants quicker DDL, and failed only in the first pass.
One reboots a zone's nodes while another zone is down, and failed in both passes, and in six of seven more tries. In those six, the router had closed the case's one connection, and new ones could write to both shards.
E10 asks that of a router which hears no node of another zone for 500 ms.

- **Held** on 63d4384: the audit's rows, but for I12 and J8, which need a door, and J4.
- **Held** on both: H23, H24, M1 to M3, N10 and W23.
- **A20** has no verdict of its own, since a client's record doesn't show gifts.
- **The other rows** were not staged again, for lack of time, except as far as the cases cover them. Their verdicts and reasons are the tenth check's, from before the work on speed, joins, spanning constraints and sourced writes.

## A twelfth tester's check, on release 0.3.0

A model that wrote none of the product checked 253 promises, from a list that another had drawn from the requirements and the manual. **80 held, 97 were broken, and 76 were not checked.**
"Broken" rests on one of its seven new bugs, or on a known bug's script that it ran again. All ran on 4 overloaded cores.

| Faults | Transactions | Result |
|---|---|---|
| Kills, pauses and cuts, with moves and a join | 45,164 | Nothing broke. The checker found 58 of 59 planted lies |
| Power cuts and vouches, in two runs | 35,734 | Two bugs of the change stream. The checker was blind after those, but the tables had lost nothing |
| Wrong clocks, with other faults | 66,162 | Moving sessions were closed, and `now()` fell |
| Disks' faults, with backups and four restores | 21,694 | Each restore was right |
| Power cuts with torn pages, on ext4 and XFS | 11,970 | Nothing broke |

Staged cases found the other four: torn pages and torn maps stopped a shard, and a clock's jump harmed restores and the change log.

### Testers of the fixes

Each batch of fixes for 0.3.1 went to a model that had not written it. They also judged each check that had been changed.

| Change | Verdict |
|---|---|
| A case of three old disks under backups was staged in two new ways, since the shard now refuses the first | As strict |
| A case of a snapshot that never begins got more load and less time | As strict. It shows the bug on 0.3.0 |
| A case of a lost commit under a vacuum got one more checkpoint | As strict. It shows the bug on 0.3.0 |
| The tests of snapshots, of vouches, of lost joins, of a winner's log and of announced catalogs were adapted | As strict, or stricter |
| A statement left a test of sourced writes | Weaker. It was put back |
| A door's test took any notice for one with 55000 | Weaker. It checks the code again |
| A test of damaged backups failed once, since its flipped byte can leave what zstd decodes. The developer wrongly guessed at a file that no restore needs | That change was weaker, and was undone. As the judge proposed, it now flips a byte of the checksum |

## A thirteenth tester's check, on 22fd2341

It ran the twelfth's load and checker on most of the fixes for 0.3.1. No data was lost, torn or doubled. Backups, upgrades, loads and access were not checked.

| Faults | Transactions | Result |
|---|---|---|
| Kills, pauses and cuts, with moves and a join | 113,472 | Two flags for 08007 while two seats were paused for 11 s, as documented |
| 113 power cuts and 27 vouches | 33,408 | Nothing broke |
| Wrong clocks, with other faults | 67,122 | [A node crashed](../bugs/write-after-a-clocks-error-crashes-the-node.md), and [`now()` fell](../bugs/time-went-back-after-a-recovered-commit.md) |
| `dev chaos --door --seed 5531 --rate 300`, with 106 faults | | Nothing broke |

## A fourteenth tester's check, on a4fc9b35

Of 278 promises and limits, 166 held, 51 were broken by known bugs, and 61 were not checked. It found no new bug in 487,581 transactions under 207 faults, which included real power cuts of the nodes' file systems.
It loosened its checker ten times after a flag. The next tester judged six of those too wide, and tightened them.

## A fifteenth tester's check, on a9106be5

A model that wrote none of the product staged what had been left out. **208 held, 58 were broken, and 12 were not checked.** One that held, and 24 that were broken, keep the last check's verdict. 18 are broken on the manual's own word.

No live write was lost in 534,211 transactions under 184 faults. Those had 115 steps of moves, 156 changes of clocks, and 317 power cuts of single disks, which tore 21,368 pages. The checker found all 59 planted lies.
It allows a door to close a session that has a held cursor, and a restore under a wrong clock to miss its moment by 10 s. It also let the fall of `now()` pass, once that was found.

| Verdict | Ids |
|---|---|
| Broken by a new bug, since fixed | M1, X8: a replica's fast clock [kept acknowledged writes out of a restore](../bugs/replicas-clock-postdated-commits.md). I10: `now()` fell at a clock's step. F2, X19: [a second vouch lowered positions](../bugs/second-vouch-lowers-positions.md) |
| Broken by a [known issue](../../README.md#known-issues) or limit of that commit | B6, C1, C8, F6, H1, H3, H4, H7, H22, J4, K2, L8, L9, L15, M2, X1, and 37 of the aims and limits in parts W and Y |
| Not checked | E16, J10, J12, J15, K9 to K11, L12, W24, X4, Y16, Y17 |

Parts X and Y are not in the manual's list. They are a reviewer's, of further promises and of documented limits.

The eight cases of access were also run on clusters that release 0.3.0 had made. All were right after the upgrade, and none before it.

Its load and checker were run again on 03c01a2c, which has all but [one fix](../bugs/rollback-outruns-the-recall-of-locks.md) of 0.3.1, with plain faults, power cuts, heavy writes and wrong clocks. All four held.
Of 114 staged cases, 109 were right there, and two showed known issues. Three could not stage their fault.

## A check of the quicker failover, on 88099e1d and c0b809c1

A model that wrote none of it ran the earlier testers' load and checker, on three shards and a busy machine. **No promise that they judge was broken.**

| Commit | Transactions | Faults | Elections | Verdicts acted on | Yields | Steps of moves, and joins | Planted lies found |
|---|---|---|---|---|---|---|---|
| 88099e1d | 87,712 | 32 | 90 | 64 | 0 | 22, 1 | 59 of 59 |
| afcb257a, with the fix below | 80,624 | 29 | 67 | 28 | 5 | None | None planted |
| c0b809c1 | 96,814 | 32 | 86 | 49 | 4 | 30, 1 | 59 of 59 |

Nodes and zones were killed, paused and cut off, also one way, for 60 to 200 ms, and one just after another. Seats returned with old or empty disks, and voters crashed just after their vote.
The control plane was down in about a third of the faults. The second run had fewer kinds of fault, and added DDL. It and the third also starved zones of CPU.

- **Held** in the first and the last: A1, B2, B4, B5, C1, C3, C5, C6, C8, D1, D2, D7, D8, E1 to E5, E7, F1 to F8, F10, F11, G1, G3, G6, H2, H3, H7, H13, H14, H22, H23, I3, I7, I10 to I12, J3, J4, J8, N1, N4, N6, N10 and N11. A15 held in its one trial.
- **Not checked:** all others. There were no power cuts, disk faults, vouches, wrong clocks, backups or older releases. Nothing counted the reads that left a slow replica. Routers that retire under a pledge were only read in the code.

Three loads were aimed at single proofs:

| Aim | Result |
|---|---|
| [Acknowledging across a fork](uneven.md#acknowledging-across-a-fork), with forks on a segment's edge, crashes of the seat, and a second failover | None of 57,317 acknowledged inserts was lost in 164 elections |
| [The lease](../bugs/fenced-writer-reads-stale-rows.md), with a primary and its router cut off from the replicas, on links of 0 to 70 ms | None of 174,413 reads was stale in 28 elections. A build with no lease failed within two. A first version of this load had passed that build too |
| [Repeated DDL](uneven.md#ddl), under 29 faults | Each of 296 statements was applied once or not at all, as its client was told |

No sequence gave a value twice there. But neither did one in a build that took every value for durable, so that shows little.

**One bug, since fixed,** cost time and no data. A seat that had stored a new epoch for its starting PostgreSQL, and then won, waited 3 s in its promotion for a replay that had stopped.
`TestPostgresFindsTheEpochThatItsSeatStoredThoughTheLeaderIsLost` covers it.
