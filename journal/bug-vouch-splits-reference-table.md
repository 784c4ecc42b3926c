# After a vouch, a stale copy of a reference table was served

**How it showed.** A tester of recent fixes had shard 1 lose an update through a vouch. One join then gave two prices for one item. Only `status` said that the copies differed.

**Cause.** Rule 22 keeps equal copies equal, and nothing allowed for a shard that goes back.

**Fix.** A vouch that accepts a loss puts the shard's copies in doubt, as it stops its sequences. The check that follows each request refuses a transaction that holds a lock on one, so it covers a foreign key's check too.
`reference_table`, called again, compares the copies under an exclusive lock, and ends the doubt if they are equal. A conversion that an operator repeats on one shard begins in doubt, since its rows were lost with it.

**Not taken.** Copying shard 0's rows over the others needs no operator. But shard 0 may be the one that lost, and a changed key would look like a delete, which would cascade to sharded rows.

**Limits.** Code that reads a copy and then catches an error has given up that lock, and is not refused. A router of an earlier release ends the doubt without comparing. A lost cascade is not found: the manual says to look for it.

**Cost.** After such a vouch each reference table needs one statement, even if nothing of it was lost. `reference_table` reads a table that is one already.

**Test.** `TestAShardServesNoCopyThatAVouchLeftBehind`.
