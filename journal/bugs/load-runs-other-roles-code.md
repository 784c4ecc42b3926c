# `load` ran every role's code as the loader

**Found by** listing [the statements that have more rights](../decisions/whose-rights.md) than a table's owner.

**How it showed.** A dump has a tenant's table whose check or index calls the tenant's function. During the load that ran as the cluster's owner, and could read or change all that was loaded. `psql` runs a dump's checks so too.

**Cause.** The loader owned everything until the rows were in. It is a client, so it has no runner, and `COPY FROM STDIN` could not run in one. `SET ROLE` can be undone by any function.

**Fix** (`move/deputies.go`). What a dump gives to another role is defined, filled and indexed by a **deputy**: a login with a random name and password, which is a member of that role alone and is dropped again.

| What else would have leaked | So |
|---|---|
| `CREATE TABLE` folds expressions, and a constant of a domain's array runs its checks | The load reads ahead to each object's owner. The deputy makes the object, and hands it over in the same transaction |
| `zoneproof dump` named owners last | It names them at once too, in comments that `psql` skips. Until the grants come, it lends each owner what that may read or call |
| `pg_dump` grants last, so code lacked rights that it had on the source | When a deputy is refused, the load reads ahead, and tries the grants in a transaction that it rolls back. It lends each owner what that could then read or call |
| A dump revokes from `PUBLIC` last | Its `SECURITY DEFINER` routines are withheld from `PUBLIC` while deputies work |
| A new foreign key's validation plans both tables as its caller | A key to a third role's table is added by a deputy that can't read that table. PostgreSQL then checks each row as its owner |
| A deputy writes the ledger, so its code could mark a later `REVOKE` as done | Checksums have a salt that it can't read |

`load --follow` keeps no owners by design, so no deputy can help it. It now stops before it reads a table, if a role that lacks some table's rights has code that a write would run.

**Cost.** The loader needs `CREATEROLE`, and `ADMIN` on the owners, as the cluster's owner has. Each owner takes a few more statements of DDL, and a key to a third role's table is validated row by row.
A check, index or generated column fails with 42501 if it reads another role's table that has row security. To lend that table would show all its rows, since its policies come after them. `--accept-code` gives the old way back, also for `--follow`.
A load that reads ahead keeps the rest of the dump's rows in `TMPDIR`.

An independent reviewer found two faults in the fix. A key whose operator is in another schema was refused, so the referred table's owner is lent the schemas too. And deputies outlived a ledger that was dropped, so each load drops such roles first.

**What no deputy can do.** A review of the known bugs showed a role reading the owner's table through the check of a table that was there before. Four kinds of statement still ran such code with more rights:

| Kind | Why |
|---|---|
| A dump by a release up to 0.3.0 | It names its owners only at its end. It also filled a role's materialized view with the loader's rights |
| A table that was there before | A deputy would change what it stores, such as a default of `current_user` |
| One that joins two owners' tables: a partition, a child, or a foreign key beside a partition key's expression | It needs the rights of both. A dump also leaves each partition with its root's owner until the end |
| `--check` | It is one transaction of one session |

Each now stops and asks for `--accept-code` (`move/trust.go`). Before a statement, the load asks the catalogs which of the tables that it reaches have code, and whether a definition
names a routine, an operator or a type that has some (`move/code.go`). It goes on only if each such object's owner has the session's rights anyway. Built-ins that only compute, or draw an id or a time, are no code.

That costs up to three queries for a statement, and none in a cluster with no other role. To learn an object's last owner, a load reads ahead into `TMPDIR`. It does so only once it has met code, in a script of `zoneproof dump` that has roles and may name that owner late.
This release's scripts say when none is. One of 0.3.1 or 0.4.0 is read ahead for code that may be a partition's, or for any if no other role owns anything.

The tests found one more fault: a dump gave a partition to its root's owner without letting that role create in the partition's schema, so the load failed with 42501. A dump now grants that for the while.

**Code that a statement doesn't name.** A role's code still ran as the loader if the loader's own table called it, or `TRUNCATE ... CASCADE` reached its trigger. The load now follows foreign keys for a cascade.
For whatever has code and runs as the loader, it follows `pg_depend` and the words of bodies, and judges each routine, domain and table that it finds by its own owner (`move/borrowed.go`). That is one or two more queries.
The new test found a third way: a line that made a table and filled it was judged before the table existed. Every name in such a line now counts. An independent tester of the fix then hid a domain in a composite type, so fields and casts are followed too.

**Left to the operator.** A script's own calls and `DO` blocks are the loader's choice, and are not followed. Nor is a name that the loader's own code builds from pieces.

**Still open.** A check that reads another role's table under row security needs `--accept-code`.

**Tests.** `TestALoadRunsEachRolesCodeAsThatRole`, two subtests of `TestHardCases` on another role's code, `TestNoRoutineGainsCallersOrLendsThemMore`, and `TestATenantsCodeGainsNothingByALoad`. The subtest of row security is expected to fail.
