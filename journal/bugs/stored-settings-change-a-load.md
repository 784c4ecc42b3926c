# Stored settings changed what a load stored

**Found by** an independent tester, before their first release. `load` itself advises storing the source's settings, and its sessions then got them.

| Stored | What happened | Fix |
|---|---|---|
| `default_transaction_isolation` | No step that spans shards could commit | A load's sessions set it |
| `array_nulls = off` | A load stored the string `NULL` for an array's null, in rows and in defaults. With `--follow`, the comparison stopped the cut-over | Likewise |
| `lc_monetary` | By the code, a dump wrote money in that locale, and stored the setting only after the rows | It sets it first. The test has only the locale `POSIX`, so it shows the line and no wrong amount |
| A time zone, by the script itself | A `COPY` ran in a new session and an `INSERT` in the first, so one text gave two times, nine hours apart | The next statement is refused, unless the script has a plain `SET` of it too |

To run such a statement last would change whom `CURRENT_USER` and `FROM CURRENT` mean. To ignore all stored settings would differ from `psql` in silence.

**Limit.** What is stored for another role, or by another session during a load, still reaches only the sessions that log in later.

**Tests.** `TestStoredSettingsChangeNoRowOfADumpOrALoad` and `TestStoredSettingsChangeNoRowThatIsFollowed`.
