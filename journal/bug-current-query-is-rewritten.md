# `current_query()` gives the router's text (open)

**Found by** a tester of clients. 0167ef1 has it too.

**Symptom.** An audit trigger that stores `current_query()` gets the statement as its shard ran it. For a write on several shards, or one with `now()` on a second, that has the router's additions.
Of a simple query with several statements it gets only its own.

**Cause.** The function reports what its backend was sent.

**Failed attempt.** The developer redefined the function to read a setting, as for `pg_backend_pid()`, and had the router set that before each statement that may call it. A plain audit trigger then stored the client's text. But on a real cluster:

- Code with dynamic SQL set it too, and the audit log said `innocent` for an `UPDATE`. That is worse than a rewritten text, which still tells what was done.
- A transaction with a savepoint before each 2 kB statement failed with 54000 at the 2,028th, since the router keeps each setting for shards that join later.
- `FETCH` still gave the cursor's query.

It was dropped. A digest from the node, as for the shared time, would stop the forgery. It would leave the limit, and every audited write would go by a new path.
To refuse the function wherever the router rewrites would end writes on several shards to any table with the usual audit trigger.

**Test.** `TestWrittenStatements/the_current_query` is expected to fail.
