# Adding a shard

Steps move rows between shards that exist. To grow, a cluster must first get an empty shard that has the same roles, schema and reference tables as the others,
and every router must count it before any row is there. This entry has the proof of rule 36.

## How the shard gets its schema

| Option | Cost | Trouble |
|---|---|---|
| Clone a shard, and empty it | It reads a whole shard, and needs room for it. By arithmetic, 47 GB at 200 MB/s is four minutes, for data that is then thrown away | DDL in those minutes spoils the clone, and writes to reference tables must be mended anyway. It needs a new system identifier and log, and all of the donor's decisions, prepared parts, tenures and slots must be found and dropped |
| Found it empty, and restore a dump of the schema inside the join | It grows with the schema and the reference tables alone | Restoring runs users' code, and a dump is not exact |

The second was built, and the first was not tried. With a ticket sale's schema, `dev add-shard` took 3.5 to 5.2 s from start to end on an overloaded machine, founding included.
What decided it was that the whole join is one transaction. A try that fails leaves the new shard as it was founded, so there is no state to resume or clean.
Its `zoneproof.tenures` is empty when its stream's slot is made, and it has its own system identifier, eras and pledges, like any founder.

**Users' code.** Even with no rows, PostgreSQL folds immutable functions in generated columns, and checks domains in literals. So the schema is made by `zoneproof_builder`, which
owns only those empty objects, inside a function from which no other role can be taken. Only one statement at a time has the permit for DDL, all settings are reset after each, and the tables must be empty afterwards. Owners and grants
run no code, and the node then sets them. Reference rows are inserted as their table's owner, as in a step.

**Exactness.** Before it commits, the router compares the new shard's catalog and reference rows with shard 0's. The first version compared deparsed SQL too, and refused a policy with `IN` on a `varchar`,
which PostgreSQL prints differently once it has read it back. That text is now left out. Dropped columns leave no gap on the new shard, so its column numbers may differ, as OIDs always have. Two comparisons of shards after DDL had to allow for that:
that of `DO` blocks, which had the key's number, and that of rebuilt indexes. The latter first ignored all brackets and casts to `text`, and so took `(a OR b) AND c` for `a OR (b AND c)`.
It now compares parse trees, after moving an `ARRAY`'s cast to its elements as PostgreSQL does. Any other respelling can only cause a needless refusal.

Leaving that text out let a wrong answer through. A dump can't qualify the operator of `IS DISTINCT FROM`, `NULLIF`, `CASE` or `USING`, and with an empty `search_path` a `citext` was compared as `text`.
After a split, a view gave 16 of its 50 rows wrongly. So the schemas with a user's `=` now follow `pg_catalog` on the path. A closer match there could take a built-in's place,
so the shards also compare which of the users' operators and functions each object depends on.

A dump also lacks comments on roles, on the database and on implied objects such as a partition's trigger, changes to the two built-in roles, and grants on settings. The join copies those from shard 0's catalogs.
It names each commented object by its address, so no kind needs code of its own.

## What a dump loses

Testers found three more wrong answers, which all printed alike on both shards. So the join now mends each known loss (`16_meanings.sql`, `transfer/faithful.go`), and compares the stored trees themselves.

| Option | Against |
|---|---|
| Copy shard 0's trees into the new catalog | Every OID and column number must be mapped, in constants' bytes too. A mistake could crash PostgreSQL |
| Compare whole trees | A view lists its tables' columns as they were when it was made, so sound schemas would be refused |
| **Compare what each tree is bound to** | It trusts PostgreSQL to print a tree's shape |

That is its functions, operators, collations, parameters and columns, and the bytes of constants whose text may be inexact. A constant of a composite type is left out.
So are three things that a tester showed to refuse sound schemas: a bare null default, a cast to a length, and the grouping of a `tsquery`.
On a database made by 88 of PostgreSQL's regression scripts, 1,686 digests were compared after such a copy. The only ones that differed were of invalid indexes, which refuse a join anyway, and of two foreign keys that the dump did lose.

## The count

The count of shards is a field of the catalog, and a join raises the catalog's version. A router grows its map before it holds that catalog, and a statement takes its catalog before its map.
So **whatever is planned for too few shards names a version from before the join.** A shard that has joined refuses all such versions. On the others:

- DDL needs the exact version, under the lock that the join holds.
- A write or a row lock in a reference table waits for the join's lock on it. The join records that table as changed, so an older version is refused. The rows were copied under a lock that kept writers out, so they are current.
- Sharded rows and entries reach the new shard only by a step. The first such step is from an older shard, whose part locks the map after its join has committed. From then on, rule 31 refuses a request that names those hashes, or all.
- A cut names none. It includes that older shard, which refuses it, before and after its snapshot, if a shard beyond its count has a tenure. A dump's cut carries no count, so its router then asks shard 0 for that.
- An index that is built or dropped concurrently is invalid on shard 0 meanwhile, which refuses a join. Before its last step, the router waits for any join that began earlier, counts again, and resumes if it must.
- To drop a decision whose coordinator is gone, a router finishes it on every shard. Each participant had joined before that decision, so the decider's part in that join was prepared by then. The router takes the count from the decider, which waits for that part.
- A router that takes a door's session over asks a primary for the count first, if its catalog is older than the bookmark's.

A shard that is listed but has not joined is in none of a router's loops, so clients don't depend on it. Advisory locks keep to the founding ranges, so it grants none.

## Sequences

Each of N shards takes every Nth value. A stride that doubles would need no lock across shards, but it halves each shard's share of a `serial` each time, and routers and dumps take the stride for the count.
A join is DDL on all shards anyway. So it locks each interleaved sequence everywhere, finds the furthest value that any shard has reached, and has each go on from there with the new stride.
No shard draws between its lock and the commit, so no value is given twice. That counts as a reset, which voids the levels that routers still carry.

Those locks would wait for open checkouts, and fail the ones that queue behind them with 40001. So each primary first holds new writers, as for a step, and gives the open ones a moment to end.
If a lock then takes over 50 ms, all shards let go and try again. In one sale of 1,747 checkouts, with a join and a rebalance, one attempt got 40001.

## A join that a vouch has lost

Such a shard lacks DDL, so it refuses every statement of a router that counts the new one. Its map has no row for that, and could not store the outcome of rule 35. So each shard tells its count with its map, and
no doubt ends until all counts agree. If every shard that the router counts is in doubt, it asks the listed ones too, since only those may know that they have joined.

No superuser could repeat a join by hand, so `zoneproof join` repeats each lost part, in a transaction on that shard alone. An older shard raises its count and its strides. The new one is built again from shard 0, at shard 0's version.
Nothing can change shard 0's schema or reference rows meanwhile, since that needs every shard. Either shard may have lost draws and entries, so it stops its interleaved sequences and marks its global indexes, as after a vouch.

## What a second reading found

A join is DDL that passes through no client's stream, and so it missed two things that such streams do. It left standing the node's proof that its catalog can't change, under which a transaction's later statements go unchecked.
And it could take a version that a vouch had retired. No test of a running cluster had shown either.

## Backups

A shard records the time just before it prepares a join, and each later head of its backups has that. While the part is only prepared, the head has the time of the head before.
Shard 0 had not prepared the join by then, so no cut up to then has it, and such a restore leaves the shard out. A later one includes it, joined or not as rule 25 decides.
A vouch can lose shard 0's part, but then a span begins. So in a span that began after another founder's date, that date counts too. The moments between a shard's join and its first base backup can't be restored.

## Charters

The control plane can't sign, so the operator's command does, and etcd keeps the three nodes' keys. It keeps each one's charter too, deletes that before it gives it to a host, and gives it only to a seat's first incarnation.
So disks that are emptied later can't found the shard anew.

## Removing a shard

This is a design. It is not built, proved or tested.

Shards are numbered without gaps, so only the last could leave. An operator would `merge` it away, and then run a join in reverse: one transaction of DDL on all shards, which locks the maps, checks that the shard owns no hash,
and lowers the count. The topology would drop it afterwards, and the hosts its seats. Sequences would be dealt out anew, as in a join.

| What stops it | What it would need |
|---|---|
| The proof above rests on a count that only rises. Routers grow their maps, and a shard with a lower count than the others is taken to have lost a join | Counts ordered by the catalog's version, in maps, cuts and doubts (rule 35) |
| Advisory locks go by the founding ranges (rule 28), so an empty founder still grants some | To remove only shards that joined, or to recall their lots for good |
| The shard may hold the decision for a part that is still prepared elsewhere | A second phase, which waits until no shard has a part that names it |
| A vouch on another shard may lose the last steps, or the removal. That shard then asks for a map that is gone | To keep the shard's last tenure on all others, and a way to repeat a removal |
| Consumers may not have read its stream to the end, where the deletes of its last steps are | To serve the stream for its retention, and a line that ends it |
| Entries of global indexes still name it until they are swept, and so do tokens and bookmarks | A sweep first, and a meaning for a position on a shard that is gone |
| A restore to an earlier moment needs its backups, and a later join would use its number again | Heads that record the removal, and an incarnation in charters, tenures, positions and backups' paths |

A mistake in the third or the fourth can lose a commit. An empty shard only costs three idle nodes, so it stays.
