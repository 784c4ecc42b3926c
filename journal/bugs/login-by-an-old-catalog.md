# A login was judged by an old catalog

**Found by** two independent testers, of known issues and of access, in release 0.4.0.

**How it showed.** On a router with slow links, or one that had just returned, a replaced password still logged in, and the new one got 28P01. A session that began just after
`ALTER ROLE ... SET` kept the old settings for life, so a role that had been made read-only wrote, and an insert went to the old `search_path`'s table.

**Cause.** A login took the catalog that the router had, and waited half a second at most for one that a node had announced. A shard refuses a statement by an old catalog, but no shard sees a login.

**Fix.** A primary confirms the catalog before the password is asked for. Concurrent logins share that question.

If no shard has a primary, the login is *provisional*. Its first statement that needs a shard waits for a primary, as it always did. The role is then judged again, the stored settings are read again, all
settings are checked, and the statement is planned anew. If the role has another password or limit, the session is closed with 28000. A door's bookmark says that a login is provisional, so a move doesn't end that.

**Cost.** A round trip to a primary and its probe of a replica for each login, or two when it has just missed a shared one. With no primary, the first login waits half a second, and a new session can't
read replicas or begin a block until one returns. A door's move waits for nothing, since its session would have outlasted the change.

**Not taken.** Refusing every login with no primary is simpler. But `psql` could then not run `zoneproof.vouch`, and a pool with `connect_timeout=1` would fail in each failover of a lone shard.
Refusing only while a newer catalog is announced misses the router whose links are slow, which has heard no announcement.

**Still open,** from reading, and not staged. A router that has missed a change of roles and reaches no primary grants the stream, `status`, `top`, `vouch` and `restore-shard` [by the catalog that it has](../decisions/checks-without-a-backend.md).
To refuse them would leave no way to bring a primary back.

**Test.** `TestALoginIsJudgedByTheLatestCatalog`.
