# A restore stopped where a clock had once been ahead

**Found by** an independent tester of the core.

**Symptom.** A primary's clock is an hour ahead for one commit. For the next hour every restore succeeds, but has nothing of that shard from that commit on. Transfers across shards are torn.

**Cause.** A shard's cut is before its first commit that is dated after the moment, wherever in the span that is.

**Fix.** No commit is later than its archiving. So a chunk's name now gives no later time than the middle one of the three seats' clocks, if its commits are more than 2 s past that.
A restore dates each commit no later than its chunk. The wrong commit then counts as up to one round of the archive late.

That can't help chunks of earlier releases, or those that were stored long afterwards, or if two clocks were wrong. There a restore is refused if the WAL beyond its cut is dated more than 20 s before the moment, and yet after all that the cut has.

**Not chosen.** To cut at the last place where the dates pass the moment. A clock that was once behind gives an idle shard the same dates, and the restore would then have the very `DELETE` that it was meant to undo.

**Tests.** `TestNoRestoreStopsAtACommitThatWasDatedInTheFuture` and `TestOneWrongClockDoesNotChangeTheAgreedTime`.
