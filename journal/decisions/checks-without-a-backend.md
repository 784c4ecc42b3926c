# What a router checks with no backend

A shard refuses a request that names an old catalog, and PostgreSQL checks the role of each transaction. Whatever a router grants by itself has neither check.

| It grants | By | If no primary confirms the catalog |
|---|---|---|
| `switchover`, `backup`, `changes restart`, sweeps, `refresh-collations` and moves | `Catalog.Acting` | 40001. They need a primary anyway |
| `status`, `top`, `vouch` and `restore-shard` | `Catalog.Acting` | The catalog that it has, after 0.5 s with no primary or 3 s with a silent one. They are how primaries come back |
| The change stream | `Catalog.Acting` | The catalog that it has, if no shard has a primary and no seat has told of a newer one. A lone seat's log can then be read. Otherwise 40001 |
| `LISTEN` | The catalog, and a backend if that doesn't list the login | 40001 |
| `SET ROLE` | The catalog, and a backend if that says no | 40001. A local one asks nobody, since each statement after it is checked |

No DDL commits while a shard has no primary. So in the second and third rows, a router is wrong only if it has missed a revocation and reaches no primary at all.
