# `load` runs every role's code as the loader (open)

**Found by** listing [the statements that have more rights](../decisions/whose-rights.md) than a table's owner.

**How it shows.** A dump has a tenant's table whose check or index calls the tenant's function. During the load that runs as the cluster's owner, and can read or change all that is loaded. Restoring `pg_dump`'s output with `psql` runs checks so too.

**Cause.** The loader owns everything until the rows are in. It is a client, so it has no runner, and `COPY FROM STDIN` could not run in one.

**What would not cure it.** Handing objects over first mends only index builds, since `COPY` runs checks as its caller. `SET ROLE` can be undone by any function. Making the tenant's functions definers for the while misses checks that call only built-ins, such as `query_to_xml`.
None of these was built. A cure needs a session that has logged in as each owner, and so a way for the cluster's owner to get one.
The loader could make a login role for the while that is a member of the owner. But that would define its objects before the dump's grants have given it the others' schemas, types and keys that they use. That was not built either.

**What to do.** Read the functions and checks of any role that you don't trust before you load its objects. Restoring a backup runs no such code.

**Test.** `TestALoadRunsEachRolesCodeAsThatRole`, expected to fail.
