# `current_query()` gives the router's text (open)

**Found by** a tester of clients. 0167ef1 has it too.

**Symptom.** An audit trigger that stores `current_query()` gets the statement as its shard ran it. For a write on several shards, or one with `now()` on a second, that has the router's additions.
Of a simple query with several statements it gets only its own.

**Cause.** The function reports what its backend was sent.

**No fix was built.** These were weighed:

| Option | Why not |
|---|---|
| Pass the client's text in a setting, as for `pg_backend_pid()` | Dynamic SQL can change a setting, so a role could put any text in another role's audit log. The shard's check of the shared time would have to cover each statement's text too |
| Refuse it wherever the router rewrites | That ends writes on several shards to any table with the usual audit trigger |

**Test.** `TestWrittenStatements/the_current_query` is expected to fail.
