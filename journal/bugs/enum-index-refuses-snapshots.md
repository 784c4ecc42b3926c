# A partial index on an enum made every snapshot fail

**Found by** an independent tester of the change stream.

**How it showed.** With a generated column in the same table, snapshots got 22023.

**Cause.** Only a query can read a generated column, and planning one evaluates parts of the table's indexes. The check for users' code in those took anything that is not built in for such.

**Fix.** Enums pass, as do extensions' base types, and the functions and operators that a superuser owns.

A cast to a domain, a composite or a range in the index is still refused. A domain can get a check at any time, with no lock on the table, and planning would run it with privilege (rule 18).
The manual named only functions, and now names these too.

**Test.** `TestASnapshotIsRefusedOnlyForAnIndexThatCanRunUsersCode`.
