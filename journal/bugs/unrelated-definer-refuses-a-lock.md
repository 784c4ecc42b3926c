# An unrelated definer has a client's own lock refused (open)

**Found by** an independent tester of [the fix for definers' locks](definers-lock-runs-code-as-the-caller.md). Release 0.3.0 doesn't have it.

**How it shows.** Dynamic SQL in a block locks a reference table's row `FOR UPDATE`. The table has another role's code, and row security that applies to the client. The statement gets 0A000 if any `SECURITY DEFINER` function exists.

**Cause.** The router can't see whether dynamic SQL has called a definer, and no lock shows which role took it.

**Why it stays.** Without the refusal, a definer that only dynamic SQL calls could have its table's code run as the caller, which is worse.

**What to do.** Use static SQL, or `FOR NO KEY UPDATE`.

**Test.** `TestTablesOfSeveralOwners`, "with an unrelated definer", is expected to fail.
