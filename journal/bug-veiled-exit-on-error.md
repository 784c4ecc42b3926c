# `exit_on_error`, set by dynamic SQL, turns an error into a wait and 40001 (open)

**Symptom.** A function turns `exit_on_error` on by `EXECUTE`, with a name that it computes, and then fails. The client waits for 9 s, and gets 40001 in the place of the function's error.

**Cause.** The router [refuses that setting](bug-settings-and-casts-that-cannot-work.md) only where it can read the name. The error ends the backend, which looks like a fault, so the statement is tried again until its time is up.

**Why it is open.** The router would have to refuse all SQL that it can't read, or a node would have to tell this end of a backend from a fault's. Neither has been tried.

**Test.** `TestWaitsEnd/a_veiled_exit_on_error` in `internal/scenario/waits`, which is expected to fail.
