# `VALUES ... ORDER BY` sorted by the key after its cast

**Found by** an independent tester of SQL, in release 0.3.0.

**How it showed.** `INSERT ... VALUES (2 + 2, 'four'), (5 + 5, 'ten') ORDER BY 1 LIMIT 1` stored `ten` under a key of type `text`.

**Cause.** The router wrote each computed key into the list with the key's type. PostgreSQL casts after it sorts.

**Fix.** Only a bare list is filled in. Any other counts as a query, as it does in PostgreSQL. That costs nothing.

**Test.** `TestAStatementOfSeveralStepsReadsAtOneMoment/a_list_that_sorts_its_key`.
