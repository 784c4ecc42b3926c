# Extensions

Clients have no superuser, so they could create only trusted extensions, and pgvector is not one. One that a superuser made stopped shards from
being added, since a join builds the schema as an ordinary role. And a seat whose machine lacked a library took the lead, and failed every write.

## Allowing one

| Option | Why not |
|---|---|
| The node runs `CREATE EXTENSION` as the superuser | A second path for DDL, which joins, loads and the repair of lost DDL would each need too |
| Edit the machine's control files | They belong to its package manager |
| **Control files of the node's own, first on `extension_control_path`** | Chosen. Each includes the real one, and adds `trusted` |

The script of a trusted extension runs as the superuser. PostgreSQL's manual warns that `earthdistance`'s can be subverted by a role that may
create objects in its schema, as the owner can. PostGIS's is too long to rule that out. So only `vector` and
`bloom`, whose scripts define compiled functions and little else, are always trusted.

## PostGIS, and joins

A script's search path is `pg_catalog`, its schema, and those of the extensions that it requires. If no user has a function, an operator or a type
with code there, nothing that the script calls can be a user's. DDL's lock keeps that so until the commit.

So a node also has a folder that trusts every extension, and is not on the path. An event trigger puts it there for one statement, which must match a
plain `CREATE EXTENSION postgis` or `earthdistance` whole. Any other spelling just finds the extension untrusted. We first meant to leave it trusted, and refuse
the dangerous forms. But that needs a list of those: a cascade from another extension, an update, the version `unpackaged`, a name in Unicode escapes.

A join uses the same folder. Its script comes from `pg_dump`, which makes the extensions before any function or type.

PostGIS 3.6.3 from conda-forge was tried by hand on two shards, with an added third, a dump and a load. It takes about 4 s to create.
Each shard has the whole of `spatial_ref_sys`, which only the superuser can write. `ST_EstimatedExtent` answered for one shard, and is now refused.

## A seat that lacks one

Each seat loads every compiled function when `pg_extension` changes, or its PostgreSQL restarts. If that fails it is sick, as with a full disk.
To look for files would miss a library's own dependencies, and a version that lacks a symbol.

The check is not part of a promotion, where it would lengthen the stall. Unlike another ICU, a missing library gives errors and never a wrong
answer. So if no seat has it, the primary still serves the statements that don't need it.

A seat learns of a new extension a second or two after it is created. A failover in that time may pick it, and it then gives way.
