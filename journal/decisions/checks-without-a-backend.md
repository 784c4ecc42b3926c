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

## Checks that a shard repeats

| The router | The shard |
|---|---|
| Plans by the role: `$user`, policies and definers | Refuses the request's catalog, or the role |
| Caches descriptions, spellings of settings and drawn keys, by role and catalog | The same, for the statement that uses them |
| Writes others' statements into a query of `pg_stat_activity`, or signals their sessions, for an operator | Refuses the catalog, even if the query fails or its transaction is open. A confirmation was added here and taken out again, since no test failed without it |
| Shares a replica read between sessions of one role and the same settings | The same, for the read that is shared |
| Answers `SET` of a custom setting, `SHOW`, `BEGIN` and `DEALLOCATE` | Nothing. They have no effect outside the session |

## Where else it goes on without an answer

| Place | Then | Why that stays |
|---|---|---|
| A door's move | The ticket is judged by the catalog at hand | The session would have outlasted a new password where it was. The next move fails |
| A door's move with no primary | `RESET` returns to startup values as the client spelled them | Each backend still checks them, and waiting would close sessions in a long outage |
| `CONNECTION LIMIT` | Another router that is silent for a second [counts as empty](../bugs/crowd-passes-a-connection-limit.md) | Its sessions are probably moving to the rest |
| `pg_stat_activity`, and signals | A silent router's sessions are missing | The client gets a warning |
| The server's version at a login | 18.0 | The next login asks again |
| A cancel request | Dropped if its router doesn't answer | PostgreSQL promises no more |
| A listener whose role is dropped | It goes on hearing its channels | So does PostgreSQL's |
| A statement of a session's advisory locks | It names no catalog, so on a router that lags it can run as the role that has just taken a name | The login is a member of that role too, and the statement reads no table |

The planner had one such default too. A view or a policy that needs [an order for its sums](../bugs/order-of-copies-splits-subquery.md) was stored without one if it also called something that the router refuses,
or could not be printed. It now gets the order in the first case, and is refused in the second (`TestOnlyDoubtfulSumsOfCopiesAreStoredWithAnOrder`). One that 0.4.0 stored so stays as it is until it is defined again.
