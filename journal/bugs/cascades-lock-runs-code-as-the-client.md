# A lock that a cascade's trigger took ran the locked table's code as the client

**How it showed.** One role updated a key, which cascaded into another's table. A `BEFORE` trigger there locked rows of a reference table `FOR UPDATE`, as that table's owner. A function in the reference table's index then ran as the first role, whose statement never named that table.

**Cause.** The locks are listed, to be repeated on the other shards. A client that the table's policies limit lists them as itself, so that it learns of no hidden row.
That was refused [after a definer's function](definers-lock-runs-code-as-the-caller.md), but not after a cascade.

**Fix.** Such a client gets 0A000 if the table has another role's code, and the transaction may have come to it by way of another owner: it has run DDL, or written an end of a foreign key between two owners, and some such key could lead to that table.

**Still open.** No lock shows which role took it, so the client's own lock is then refused too. `FOR NO KEY UPDATE` is not.

**Test.** `TestTablesOfSeveralOwners/with_a_lock_in_a_cascade`. Its last step is expected to fail.
