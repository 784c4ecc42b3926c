# A load applied a write twice, or under other settings than its script's

**Found by** a tester of the operator's tools. It takes a script that was edited by hand. 0167ef1 has it too.

| How it showed | Cause | Fix |
|---|---|---|
| `SET ...; INSERT ...;` on one line stored the row twice. So would a write after a `COPY` on its line | Each new session repeats the settings, and the whole line counted as one | Such a line is parted into its statements |
| After `SELECT set_config('datestyle', ...)`, rows were read by the old style | Only the spelling with `pg_catalog.` counted as a setting | Both do |
| `SET LOCAL` was dropped | A load skips a script's `BEGIN` | It is an error, as is any other query with `set_config` |
| A setting made by `DO` or a call reached only one session | The copiers have their own | The load compares `pg_settings` around such a step, and stops |

**A wrong guess.** To refuse a line with a setting and another statement would have been simpler, but `--check` was already tested to take one.

**Holes in the first fix,** found by a tester of fixes. The comparison comes after the step's commit, since only then have local settings ended. So a second run skipped the step and went on. The step is now marked as no dump's.
And PostgreSQL lists no custom setting, so the load now asks for each dotted name in the statement and in users' functions.

Another such tester found two needless errors: a table called `set_config` passed for a call, and a name whose function was dropped for a change.

**Two more holes.** It missed a setting that the trigger of an `INSERT` makes, and one whose session was lost between the commit and the comparison.
An `INSERT` is now compared too, unless the database has no user's function. In a prototype, that made 600 single `INSERT`s take 13.7 s, against 5.6.
And the comparison comes before the commit. If it finds a change, the step commits as spoiled, and only the same session clears that, on finding that the setting was local.
So a session that is lost just then stops the load, even for a local setting.

This entry also listed a name that code builds from pieces, and a `COPY`'s trigger. A router refuses both with 0A000: the name was tried in `set_config` and in `EXECUTE`.

**Test.** `TestScriptsKeepTheData/a_script_with_settings_of_its_own`. One line of `/code_in_a_check` began with `SET`, and now begins with `GRANT`, so that its `INSERT` still shares a text.
`/a_setting_that_a_trigger_makes` also requires that the step's own transaction has spoiled it.
