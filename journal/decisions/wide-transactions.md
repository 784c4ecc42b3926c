# REPEATABLE READ across shards

Such a transaction was refused a second shard. That stopped `pg_dump`, and the ORMs that wrap a report in one.

## Options

Stock PostgreSQL gives no snapshot of the past. So a shard's must be taken at the first query, before the router knows whether it is needed.

| Option | Why not |
|---|---|
| Always take all | Every checkout would hold a backend on every shard, and wait for any that is failing over |
| Take each shard's at its first use | That is no snapshot. A reader would see half a transfer |
| Only for `READ ONLY`, or a setting | Drizzle and TypeORM give neither |
| **Take all if the first query needs several, and else on the retry** | Chosen |

Applications must retry 40001 at this level anyway. The session remembers that its next one is wide. The router remembers the first query's plan,
since a pool retries on any connection. It forgets after 100 that kept to one shard, so one rare report doesn't tax a checkout that begins alike.

`pg_dump` reads the catalogs first, and doesn't retry. So a `READ ONLY` block whose first query uses no table of the user's is wide too.

## Proof

The snapshots are a global one, so every commit is in all or in none. Each row has one shard, where PostgreSQL lets only the first of two
concurrent writers commit. With rule 16 that is snapshot isolation, which is what the level means in PostgreSQL.

Each snapshot waits in a spare until its shard is used. `missesSnapshot` fails any query on a backend that is not such a one, whatever made
the router open it: a failover, an added shard, or a statement that starts over. Rule 31 judges each request by the map of its snapshot.

What needs later rows than the snapshot has is left out:

- Entries of a global index are swept with no regard for it, so lookups ask all shards.
- A search for a unique key's rivals runs outside the transaction, unless that has written on the shard. With one such shard that is as
  before. With several it is refused.
- Actions of foreign keys across shards, writes to reference tables, and writes that read other shards keep their refusals.

## Exported snapshots

`pg_dump --jobs` shares one among connections, which may be on any routers. So the name holds all that is needed: each shard's own name,
when its PostgreSQL started, and its map version. A node takes a snapshot to be as old as its stream, which an imported one is not. So the export and
the import each name every row under those map versions, and rule 31 refuses them if a step has come in between.

`SERIALIZABLE` still keeps to one shard. It needs conflicts that PostgreSQL doesn't export.
