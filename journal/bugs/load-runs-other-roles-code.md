# `load` ran every role's code as the loader (partly open)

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

**Still open.**

- A dump by a release up to 0.3.0 names its owners only at its end, and its code runs as the loader. To read ahead for them would copy each such dump from its pipe to a disk, and could refuse one that loads today. That was not built.
- So does that of tables which were there before the load, as for any client that writes them. A deputy would change what they store, such as a default of `current_user`.
- A statement that joins two owners' tables can run both's code with the rights of both: attaching a partition, inheriting, or adding a foreign key to a table that is partitioned by an expression. So does a `COPY` into a tree of partitions by hash. PostgreSQL has no other way to do those.
- `--check` folds expressions as the loader, in a transaction that loads no row and is rolled back.

**Tests.** `TestALoadRunsEachRolesCodeAsThatRole`, two subtests of `TestHardCases` on another role's code, `TestNoRoutineGainsCallersOrLendsThemMore`, and `TestATenantsCodeGainsNothingByALoad`. The subtests of the last, and that of row security, are expected to fail.
