# What a router checks with no backend

A shard refuses a request that names an old catalog, and PostgreSQL checks the role of each transaction. Whatever a router grants by itself has neither check.

| It grants | By | If no primary confirms the catalog |
|---|---|---|
| `switchover`, `backup`, `changes restart`, sweeps, `refresh-collations` and moves | `Catalog.Acting` | 40001. They need a primary anyway |
| `status`, `top`, `vouch` and `restore-shard` | `Catalog.Acting` | The catalog that it has, after 0.5 s with no primary or 3 s with a silent one. They are how primaries come back |
| The change stream | `Catalog.Acting` | The catalog that it has, if no shard has a primary and no seat has told of a newer one. A lone seat's log can then be read. Otherwise 40001 |
| `LISTEN` | The catalog, and a backend if that doesn't list the login | 40001 |
| `SET ROLE` | The catalog, and a backend if that says no | 40001. A local one asks nobody, since each statement after it is checked |
| A login: password, expiry, `CONNECT`, limit and stored settings | The catalog | If no shard has a primary and no seat has told of a newer catalog, a provisional login. An operator's command always gets that. Otherwise 57P03 |
| A login's settings | A backend | A provisional login. 0.4.0 kept them unchecked, and planned by `row_security=false` as if that were on |

No DDL commits while a shard has no primary. So where a router goes on, it is wrong only if it has missed a change and reaches no primary at all.
A [provisional login](../bugs/login-by-an-old-catalog.md) is judged again before any shard runs anything for it.
