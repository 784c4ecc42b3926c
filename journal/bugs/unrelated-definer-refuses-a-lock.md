# An unrelated definer has a client's own lock refused (partly open)

**Found by** an independent tester of [the fix for definers' locks](definers-lock-runs-code-as-the-caller.md). Release 0.3.0 doesn't have it.

**How it showed.** Dynamic SQL in a block locked a reference table's row `FOR UPDATE`. The table had another role's code, and row security that applied to the client. The statement got 0A000 if any `SECURITY DEFINER` function existed.

**Cause.** The router can't see whether dynamic SQL has called a definer, and no lock shows which role took it.

**Fix.** The router reads every other role's definer, with all that it runs, and with every schema on the path. One that it has read in full, and that neither locks nor writes a reference table, no longer counts.
Locks that a client has listed as itself are also repeated as itself. So under forced row security, lockers of different rows no longer take turns because some definer exists.

**Cost.** One reading of the definers for each catalog and role, kept in the cache of plans. Only dynamic SQL in a block needs it.

**Still open.** A definer that does lock or write a reference table, or has dynamic SQL itself, counts even if nothing calls it. Without that refusal, its table's code could run as the caller, which is worse.
Left to try: list the rows as the owner, in a step that only a router can ask for. Today the node vouches only for the step that takes edits, and rule 22 rests on that one.

**What to do.** Use static SQL, or `FOR NO KEY UPDATE`.

**Test.** `TestTablesOfSeveralOwners`, "with an unrelated definer". Its last step is expected to fail.
