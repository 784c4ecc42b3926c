# A definer's `FOR UPDATE` of a reference table ran its code as the caller

**Found by** looking for more of [the same mistake in writes](definers-write-is-checked-as-the-caller.md).

**How it showed.** A `SECURITY DEFINER` function locked rows of a reference table that a sharded table refers to. The code of that table's indexes then ran with the caller's rights.
A write had the same fault if only dynamic SQL called the definer, and the statement also wrote a reference table by name.

**Cause.** The rows are listed and locked again after the function has returned, and no lock shows which role took it. The router doesn't see a call in dynamic SQL.

**Fix.** If another role has a definer's function, the locks of a table with another's code are listed and repeated as its owner. The shard decides that, since each list also has the locks of the transaction's earlier statements.
The router takes dynamic SQL to call a definer, if the database has one.

**Not chosen.** A setting could remember that a definer has run, but that definer's next call could reset it.

**Cost.** A caller that may not read every row would have to list them as itself, so that it learns of no hidden one. After a definer's lock of a table with another's code, it now gets 0A000.
[So can its own lock in dynamic SQL](unrelated-definer-refuses-a-lock.md).

**Test.** `TestTablesOfSeveralOwners`: "with a definer" and "with a lock in a definer".
