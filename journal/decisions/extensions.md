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
create objects in its schema, as the owner can. PostGIS's is too long to rule that out. So those need an operator's word, and only `vector` and
`bloom`, whose scripts define compiled functions and little else, don't.

## A seat that lacks one

Each seat loads every compiled function when `pg_extension` changes, or its PostgreSQL restarts. If that fails it is sick, as with a full disk.
To look for files would miss a library's own dependencies, and a version that lacks a symbol.

The check is not part of a promotion, where it would lengthen the stall. Unlike another ICU, a missing library gives errors and never a wrong
answer. So if no seat has it, the primary still serves the statements that don't need it.

A seat learns of a new extension a second or two after it is created. A failover in that time may pick it, and it then gives way.
