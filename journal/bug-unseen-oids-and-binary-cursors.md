# An OID as a number, and a function's BINARY cursor

Both are left over from [the fixes to binary values](bug-binary-values-of-one-shard.md). A tester of clients found the first, and the developer the second, by reading.

**An OID.** Clients know shard 0's OIDs. A `reg*` value that another shard turns into a number, as in `SELECT 'mood'::regtype::oid FROM t WHERE k = 1` or with a `regclass` column, has that shard's. The planner knows no
column's type, and the same cast is right where it only meets that shard's own values. Use the name, or ask without a key.

**A cursor.** If a function runs `DECLARE ... BINARY CURSOR`, the router doesn't know of it, and a simple query's `FETCH` gives text rows, marked as text. To find out would cost every `FETCH` from a function's cursor a round trip.
No fix was tried. A `FETCH` whose Bind asks for binary rows is right.

**Tests.** `TestUsersCode/binary_values/as_another_number` and `from_a_function's_cursor`, in `router`.
