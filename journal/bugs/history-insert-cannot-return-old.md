# An update that feeds an insert can't return `old.v` (open)

**Found by** an independent tester of SQL across shards, in release 0.4.0.

**How it shows.** `WITH changed AS (UPDATE ... RETURNING old.v) INSERT INTO history SELECT * FROM changed` gets 42P01 if the first table is sharded and the second is not.

**Cause.** `withoutChanges`, in `execute/sourced`, describes the query with a `SELECT` in the update's place. There `old` and `new` mean nothing.

**Not fixed.** A cure is to write the table's name for both in that `SELECT`.

**Test.** `TestOpenBugsOfPlainSQL`, in its part "a history of old values", is expected to fail.
