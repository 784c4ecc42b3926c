# A definer's `FOR UPDATE` of a reference table runs its code as the caller (open)

**Found by** looking for more of [the same mistake in writes](definers-write-is-checked-as-the-caller.md).

**How it shows.** A `SECURITY DEFINER` function locks rows of a reference table that a sharded table refers to. The code of that table's indexes then runs with the caller's rights.

**Cause.** The rows are listed and locked again after the function has returned. `list_locks` takes no argument by which a router could say that another role locked them.

By reading alone, a write has the same fault if only dynamic SQL calls the definer, and the statement also writes a reference table by name. The router doesn't see that call.

**What to do.** Read the reference tables' code before you call a definer's function of a role that you don't trust.

**Test.** `TestTablesOfSeveralOwners`, "with a lock in a definer", expected to fail.
