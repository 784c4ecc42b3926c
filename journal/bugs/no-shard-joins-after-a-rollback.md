# No shard could be added after a rollback to 0.3.0

**Found by** an independent tester of the operator's tools, before any release had it.

**How it shows.** A cluster is upgraded and rolled back. An added shard then can't join, since "it would differ from shard 0 in the revision". With a unique constraint across shards, the error is about an `INSERT` instead. Nothing is lost.

**Cause.** The shards keep revision 5 of their SQL, and release 0.3.0 founds the new one with revision 4.

**Fix.** This entry had said that no fix is possible, since all the code that joins the shard is 0.3.0's. But the join's first script comes from shard 0's SQL.
So shard 0 now keeps the text of its last migration, and the function that 0.3.0 calls puts that first. The new shard commits it, and then begins its part anew.

**Cost.** Shard 0 stores that text, and each migration sends it twice. The join is 0.3.0's, with that release's bugs.

**Test.** `TestAShardJoinsAfterARollback`.
