# DDL checks and describes only what it touches

**Problem.** Each statement of DDL checked, described and fingerprinted the whole schema while it held its locks, and every router then read the whole catalog.
`pg_stat_statements`, with nested statements and planning tracked, showed two costs. One grew with the schema. The other was fixed: a node discards a backend after DDL,
so each transaction planned 181 queries anew, some of them very large.

The figures are the CPU of one `ADD COLUMN` in a new backend of shard 0, on a busy 32-core machine, from single runs.

| Step | Alone | Beside 400 tables | Beside 2,000 |
|---|---|---|---|
| Before | 322 ms | 1,891 ms | |
| The list of stored calls no longer looks up each wrapper for each call | 252 ms | 545 ms | |
| Only what is touched, in small queries behind tests | 36 to 59 ms | | 74 ms |
| The same, for a later statement in that backend | 6 to 17 ms | | 36 to 46 ms |

Installing a new shard's SQL fell from about 500 ms to 200, since that too built the catalog.

**What is touched.** Event triggers name the objects of each command, and locks show any other relation that has changed. Locks alone would not do, since they add up over a transaction.
From those objects the shard follows `pg_depend`, inheritance, foreign keys and sequences, both as they are and as `zoneproof.objects` last saw them. A command or a dependent of any other kind touches everything,
so a kind that nobody thought of costs time and not a check. That goes for domains, composite types, casts, operators, extensions, and the renaming of a schema, a type or a role.
An index that is built outside a transaction is found by comparing two lists. A migration, or a superuser's own DDL, leaves everything to the next statement.

**What routers get.** A shard notes which names each statement has touched. A router gives the version that it holds, and gets what is listed under those names now. So does a transaction, after each of its own statements.
It gets the whole catalog if roles have changed, or a fact about the whole database may have, or it is 64 versions behind, or shard 0 has a new primary, since a vouch may have lost its version.

| Option | Why not |
|---|---|
| Check once, at the commit | A later statement of the transaction must already be guarded and routed, and a refusal belongs to its own statement |
| Store each relation's description | It would go stale after a superuser's DDL, and each shard would have to build it under the locks. A whole reading stays the truth, and release 0.2.0 asks for nothing else |
| Keep the large views, and filter them | Planning the catalog's alone took 50 ms |
| Keep the backend after DDL | DDL may run code that leaves a custom setting, which no reset removes. Built later for DDL that can't: [see below](#keeping-the-backend) |

**What still grows.** The fingerprint and the outline each scan `pg_class`, and routers compare the shards' indexes: together about 20 ms at 2,000 tables. A statement that touches everything takes 5 s there, and a whole reading 2 s.
Each node also reads the schema for its quick paths, outside any lock, which took 0.3 s. So on a large schema it rests between those readings, unless clients need one.

**Missed.** The aim was 30 ms of a primary's CPU. With its node and a new backend, an `ADD COLUMN` takes 80 to 120 ms alone, and 180 ms beside 2,000 tables.
Checkouts stall no less than before. In `dev bench --only ddl` at 1,200 a second on 3 cores, the longest took 285 and 303 ms, against 247 ms in one run of an earlier build.
The one run at 4,000 a second on 6 cores fell behind, with a checkout of 16 s and 2,597 errors 40001. The cause was not found: a guess is the slow path that all requests take after each new version.

**A wrong guess.** Sending routers less looked harmless. But their slow reading had hidden the node's, and a transaction that followed DDL at once now took the slow path, where later DDL on any table that it uses fails it.
So on a small schema a primary finishes its reading before it acknowledges the DDL.

**Missed at first.** A relation's row type can hide a key's type, as that of a table named `uuid` does, or make PostgreSQL rename a domain's array. Routers learned of neither. Both now send the whole catalog.

**Tests.** `FuzzDDLThatChecksWhatItTouches` runs random DDL, with savepoints. After each statement it checks everything, and requires that nothing changes, and that the changes add up to the whole catalog.
`TestDDLTouchesOnlyItsNeighbours` shows that little is touched. About 3,000 such statements were also run once against the earlier SQL, and gave the same refusals, catalogs, triggers and definitions.

## Keeping the backend

**Problem.** One `CREATE TABLE` still took 150 ms on an idle cluster of one shard, so installers took minutes. A backend's first DDL took 130 ms, and its later ones 20. The commit took 67, mostly the node's reading of the schema.

**Change.** A backend is reset, and not ended, if its DDL can have left nothing. The database must have no function of a user's, the statement must be about a table, an index or a sequence, and it must name
no function with effects, and no table whose stored expressions call one. That is the test by words that [tame writes](tame.md) pass. The node's reading also lost 11 ms, which it spent on regular expressions over all built-in functions, and on the trees of our own views.

Medians in ms, in three alternating runs on 8 cores of a busy machine, with zones 1 ms apart:

| One shard | Before | After |
|---|---|---|
| `CREATE TABLE` | 183, 161, 150 | 74, 70, 72 |
| `ADD COLUMN` | 192, 147, 156 | 67, 66, 68 |
| `CREATE INDEX` | 179, 139, 150 | 70, 62, 65 |
| `TRUNCATE` | 166, 136, 152 | 78, 66, 63 |

On two shards, `CREATE TABLE` fell from 281, 275 and 279 to 127, 150 and 121.

**Missed.** The aim was 30 ms. The statement itself takes about 20 in a warm backend, of which `end_ddl` has 9. The commit takes about 40, since it waits for the node's reading: 12 for the names that have effects, 4 for global indexes, and 3 for the routers' catalog.
Once a database has a function, all DDL replaces every backend, and gains only the 11 ms. Two steps were not built:

- A plain statement can add no name with effects, so the node could amend its last reading, and make the next one after the acknowledgement.
- `TRUNCATE` could leave the catalog's version alone. But the read cache's map of files, dumps and the change stream's definitions all go by that version.

## A quicker reading

**Problem.** A primary's log of one `CREATE TABLE` in a warm backend showed 19 ms of statement and checks, 12 of the router's questions, 5 of commit, and 32 of the node's reading.
Of the reading, 8 went to planning, 11 to listing the same 1,400 names of functions, and 5 to a bad plan over the empty table of global indexes.

| Change | Gain on one shard |
|---|---|
| The node's connections prepare their queries, and keep the functions' names until a digest of `pg_proc` changes. A lone shard is not asked for its revision | About 22 ms, in single runs |
| The usual questions go in one query, and a lone shard with no global index gets none | One round of the gate, and three on several shards. Not timed alone |
| The reading runs while the commit passes the gate | 0 to 7 ms, in three alternating runs. A commit across shards doesn't gain it |

Medians in ms, in alternating runs with zones 1 ms apart. The first two columns had 8 cores of a busy machine, and the others shared 16 at a calmer time:

| One shard | Before | First two changes | The same, later | All three |
|---|---|---|---|---|
| `CREATE TABLE` | 83, 84, 108 | 52, 51, 50 | 42, 43, 47 | 35, 42, 44 |
| `ADD COLUMN` | 75, 79, 98 | 46, 45, 44 | 35, 39, 40 | 30, 36, 37 |
| `CREATE INDEX` | 76, 84, 81 | 51, 47, 46 | 35, 36, 42 | 33, 36, 35 |
| `TRUNCATE` | 75, 79, 77 | 61, 46, 45 | 35, 38, 41 | 35, 37, 37 |

**Missed again.** Two shards took 92 to 106 ms in one run with every statement logged, and a database with functions still replaces its backends. What is left is spread thin:
`end_ddl` runs some hundred small queries in 7 to 12 ms, and the reading six in about 12.

To acknowledge first, and have the next query wait for the reading, would meet the aim for a run of DDL alone. But `TRUNCATE` and then `INSERT` would take as long as now, and a sale's checkouts would wait too.
