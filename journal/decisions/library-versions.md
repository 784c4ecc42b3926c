# Seats whose libraries sort differently

## The problem

Replicas copy an index byte for byte, and each searches it with its own machine's ICU or libc. With a stand-in for a newer ICU on one seat, 53 of 97 stored names were not found,
and could be inserted again. The shard counted as whole. PostgreSQL only warns, and only the superuser can end the warning.

## What holds now

**A primary admits clients only while every version that the data records is its own.** So whatever the shard has built, it built with the recorded versions, which are PostgreSQL's own `collversion` and `datcollversion`.
A winner asks one short query before it serves. If versions have drifted and the schema uses none of them, it records its own. Otherwise it is sick, and yields to a well replica. With none, it waits for `refresh-collations`.

**A replica whose libraries are not its primary's inspects the schema after each answer is made, and before it leaves.** One inspection serves all that wait. This ends for the epoch once the primary's heartbeat shows the same libraries, as it nearly always does.

**A refresh is one transaction,** so the data fits the old libraries or the new, and never some of each.

Timed with `psql` on an empty shard and a busy machine, the winner's query took 1 ms. After a drift, looking for uses took 4 ms more, and reading all of ICU's versions 15 ms.

## Options

| Option | Why not |
|---|---|
| Fence every seat that differs from `initdb`'s versions | Each update of the system would stop clusters that sort by code point, which is the default. |
| Record versions as DDL first uses a collation | `CREATE INDEX CONCURRENTLY` and functions' bodies pass no such hook. Without a record, the first index after a harmless update would fence all three seats. |
| Have replicas poll, or look at each new version of the catalog | A concurrent build raises no version, so a replica would answer from it until its next poll. |
| Keep a misfit primary off duty altogether | Routers could not settle its prepared parts, whose locks would block the rebuild for ever. So it leads, but admits no stream. |
| Rebuild by itself | The shard would leave the seats that can serve it now, and an operator may prefer to go back. |
| Refuse only the tables concerned | Triggers and functions reach tables that no router sees. It would shorten the outage, and was not tried. |
| Rebuild concurrently | No seat can keep the old index and the new one right at once. |

## What was learned

- `unicode` is pinned, so `pg_depend` lists no use of it. Columns, keys and stored expressions are searched for its OID.
- DDL that an earlier primary left prepared is invisible, and may be a collation's first use. Recording waits for DDL's lock.
- A user could record a false version with `CREATE COLLATION`, and so stop a shard. That is refused.
- The first test of a check's rows passed wrongly: the planner answered it from the very index that was in doubt. It now scans the table.
- Checks are users' code, so they run in a function of the table's owner, read-only (rule 18).
- Trigrams and text search depend on libc's letters, of which PostgreSQL records nothing. `zoneproof.libc` is a collation that only carries that version.
- Unicode's version for built-in collations is fixed within a major release of PostgreSQL, so it is only reported.

## Limits

- A function that puts a collation's name together as it runs is not seen, and a query that names one that the schema doesn't is sorted by whichever seat runs it.
- A refresh doesn't compute stored `tsvector` values or materialized views again.
- A library that changes its order and keeps its version is not noticed.

# Choosing the database's collation

A plain dump doesn't name its database's collation, and a cluster always sorted by code point. So a load silently changed what `name < 'N'` means.
Rewriting each column with `COLLATE` would miss literals and functions, so `init` takes the collation instead, and `load` reads the source's from `pg_dump --create`.

Only one thing assumed the order of code points: routers compared text of the default collation as bytes. They now ask. Keys and global indexes are hashed, and digests sort by `"C"`.
The shard's own text keys are `"C"` too, since a misfit primary must settle transactions. Turkish and its like are refused for a whole database, because the shard's SQL folds the case of names.
