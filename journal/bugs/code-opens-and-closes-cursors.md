# The router missed what code did with cursors

**Found by** an independent tester of clients, in release 0.4.0.

**How it showed.** After a function had closed a declared cursor, its name could not be used again. A function could open a name that was declared on another shard, and `FETCH` then gave the other cursor's rows.
A function's cursor whose query called `set_config` lost that setting, and left its name on a backend that other clients then used.

**Cause.** Only `DECLARE` and `CLOSE` changed the router's list of names. It read settings back after the function's call, before the cursor's query had run.

**Fix.** After code that may open or close one, the router asks that shard for its names, if the session has any portal with a name (`followCursors`). It forgets those that are gone, and gives 42P03
for one that is in use elsewhere. A later `DECLARE` asks too. The transaction remembers the settings that the query of such a cursor may change, and reads them back after each statement that may fetch it.

**Failed attempt.** To refuse such a query, as `DECLARE` does, would have refused what the manual says works.

**Cost.** A round trip in each of those cases. The 42P03 comes after the statement's rows, and no handler in the function can catch it.

**Test.** `cursors' names`, in the differential tests of users' code.
