# No shard could join if a reference table had a trigger or a foreign key

**Found by** an independent tester of the fixes to access.

**How it showed.** The join said that a row's parent was missing, or that the copies differed. Nothing was changed.

**Cause.** Off shard 0, a copy's triggers are muted with `ENABLE REPLICA`. The join's session mutes triggers by being a replica, and so fired just those as it stored the rows.

**Fix.** It disables them meanwhile.

**Test.** `TestTablesOfSeveralOwners`, in its join.
