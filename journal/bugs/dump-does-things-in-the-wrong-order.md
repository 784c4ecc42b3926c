# A dump did things in the wrong order

**Found by** independent testers of access and of the operator's tools, in 0.4.0. Each feature of that release had been appended to the script's end.

| How it showed | Cause | Fix |
|---|---|---|
| An expired password logged in during a load, and for good if that stopped | `VALID UNTIL` and `CONNECTION LIMIT` came last | They are in the `CREATE ROLE` |
| A load revived an existing role that had expired, or locked out a live one | That last `ALTER ROLE` had no guard | The same: an existing role is left alone |
| A tenant's materialized view had every tenant's rows in the copy | It was filled while the loader owned both it and the table | Each `REFRESH` waits for owners, grants and policies, and runs with row security on |
| A view of sales by day had other totals | It was filled in UTC, before the time zone was stored | The script sets what decides a computation after the definitions, and before the rows |
| After a stopped load, a dumped login called a withheld `SECURITY DEFINER` function, and deleted rows | Every `REVOKE` came last | Such routines, and withheld aggregates, are taken from `PUBLIC` before the rows |

**A wrong guess** was that the guarded block would do on a cluster too. A cluster takes a role's limits only in a statement of their own, so a load now asks whether the role exists, and sends the statement bare.

**The first fix caused three bugs,** which an independent tester of it found. It wrote each early `REVOKE` after the tables, but `pg_dump` makes a function that rests on a primary key after the rows,
so such a dump loaded nowhere. Now `pg_dump`'s own `REVOKE` stays where it is. A withheld aggregate was not lent to the role whose check calls it.
And the owner's views were filled before it had its memberships, so that one was empty in silence. The loader now has just the roles that it will keep while it fills its own views.

**Not chosen.** To give roles `LOGIN` only at the end would need a record of which the script has made, and would not stop a role that was there before.
`search_path`, `xmloption`, `array_nulls` and `standard_conforming_strings` are not set early, since they would change how the dump's own text is read.

**Cost.** A view whose owner has since lost the right to its tables now stops the script, as it stops `pg_dump`'s. A script that 0.4.0 wrote keeps its order.

**Test.** `TestADumpGivesNobodyMoreThanItsSourceDid`.
