# A lock that a cascade's trigger takes runs the locked table's code as the client (open)

**How it shows.** One role updates a key, which cascades into another's table. A `BEFORE` trigger there locks rows of a reference table `FOR UPDATE`, as that table's owner. A function in the reference table's index then runs as the first role, whose statement never named that table.

**Cause.** The locks are listed, to be repeated on the other shards. A client that the table's policies limit [lists them as itself](../decisions/whose-rights.md#what-remains), so that it learns of no hidden row.
That is refused [after a definer's function](definers-lock-runs-code-as-the-caller.md), but not after a cascade.

**Test.** `TestTablesOfSeveralOwners/with_a_lock_in_a_cascade` is expected to fail.
