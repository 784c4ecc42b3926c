# `restore-shard` passed over another shard's bad head

**Found by** an independent tester of backups, by reading release 0.3.0.

**How it shows.** The lost shard's backups end with a prepared part. Another shard has committed that transaction, but its head can't be read. The part is rolled back in silence.

**Cause.** The search for commits skipped each span whose head gave an error.

**Fix.** The command fails, and names the file, if that span may reach into the time in question.

**Test.** `TestAShardsReturnPassesOverNoHeadThatMayHideACommit`.
