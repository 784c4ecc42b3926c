# `set_config(name, NULL)` ignores the connection's start-up value (partly open)

**How it showed.** A tester of clients suspected it. With `work_mem=7MB` in the connection's options, `set_config('work_mem', NULL, false)` gave 4MB. PostgreSQL gives 7MB.

**Cause.** A backend gets a session's start-up values as ordinary settings, so its own reset goes back to the server's default.

**Fix.** A lone `set_config` with a literal `NULL` is now the router's `RESET`, as one with a null parameter already was. Inside a query, the call has returned its value before the router can act. So if the value is not a literal string and the name has a start-up value,
the router asks afterwards whether the backend has reset it, and then refuses the statement.

Refusing every such call beforehand was simpler, but drivers give `TimeZone` and `application_name` at start-up, and applications set those from parameters.

**Cost.** Such a call takes one more round trip, which reads `pg_settings`. A custom setting's reset looks like an empty string, so a computed empty string is refused too.

**Open.** A reset that the same statement then overwrites leaves nothing for the router to find, though the statement has seen the server's default. Only the refusal beforehand would catch it, at the cost above.

**Test.** `TestWhatCodeMayDoAndSee/start-up_values`. `TestWhatCodeMayDoAndSee/an_overwritten_reset` is expected to fail: it gets 4MB for 7MB.

**A lead that was no bug.** A prepared statement reads a literal such as `'2020-01-01 00:00'::timestamptz` again after `SET TimeZone`. PostgreSQL keeps the old reading, but only until anything invalidates the statement: `ANALYZE` of its table did, and so did
`CREATE SCHEMA`. Autovacuum or another session can do that at any moment, so both answers are PostgreSQL's.
