# A materialized view used the rights of whoever refreshed it

**Found by** an independent tester of access, in 0.4.0.

**How it showed.** A tenant with no right to a sequence defined a view that called `zoneproof.setval`. When the database's owner refreshed it, the sequence went back, and gave a value twice.
Another view stored the digest of a reference table that the tenant could not read.

**Cause.** Our privileged functions go by the session's role, since a `SECURITY DEFINER` function can't see its caller's. They took an empty call stack for proof that the client itself
had called. A `REFRESH` takes the view's owner's role, and adds nothing to the stack.

**Fix.** PostgreSQL takes another role with no stack only in a security-restricted operation: a refresh, an analysis, a vacuum or an index's build. `refuse_code` now asks PostgreSQL
whether it is in one, by trying a `DEALLOCATE`, which is forbidden there. That covers each function that calls it, `read_keys` and `keep_keys` among them.
`put_in_outbox` goes by no role, and an entry too many does no harm.

**Not chosen.** `UNLISTEN` needs no handler, but after a `LISTEN` in code it would keep the transaction from being prepared. Refusing views that name our functions
would have been a guess at the routes, and would not reach views that exist.

**Cost.** One subtransaction with no id for each such call, which a keyed statement makes none of.

**Test.** `a refresh`, in `TestTablesOfSeveralOwners`.

## The same mistake in `guard_extension`

**Found by** a developer, who followed that route. This function trusted PostGIS or earthdistance if the statement's text was a plain `CREATE EXTENSION`, on the ground that no user's code runs under such a text.
But a parameter's domain is checked as it is bound, even if the statement never uses it. That code could call the function with a clean schema's name, and the script then ran as the superuser
in a schema with users' functions. It showed on a shard alone. A router refused the one form that was tried through it, for its dynamic SQL.

**Fix.** The function is now an event trigger itself, so only PostgreSQL can call it, and it trusts no DDL in code. The trigger just before it notes the caller's schema.

**Test.** `TestCodeCannotHaveAnExtensionTrustedInAnotherSchema`.
