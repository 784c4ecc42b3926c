# No shard can be added after a rollback to 0.3.0 (open)

**Found by** an independent tester of the operator's tools.

**How it shows.** A cluster is upgraded and rolled back. An added shard then can't join, since "it would differ from shard 0 in the revision". With a unique constraint across shards, the error is about an `INSERT` instead. Nothing is lost.

**Cause.** The shards keep revision 5 of their SQL, and release 0.3.0 founds the new one with revision 4.

**Why no fix is possible.** All the code that founds and joins the shard is 0.3.0's. Taking the shards back to revision 4 would undo the fixes to access, and drop what they keep of moves.

**What to do.** Upgrade again, and run `zoneproof join`.

**Test.** `TestAShardJoinsAfterARollback` is expected to fail.
