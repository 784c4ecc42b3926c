# A clock that was behind barred the restore of earlier moments

**What remains is a [stated limit](../../docs/promises.md#assumptions).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** an independent tester of the fixes to restores, before any release had it.

**Symptom.** A quiet shard has a bad `DELETE`. Later its primary's clock is 50 s behind for one commit. A restore to just before the `DELETE` is refused.

**Cause.** The [guard against a clock that was ahead](restore-stopped-at-a-clocks-jump.md) saw a late date and then an early one, and could not tell which was wrong.

**Fix.** A chunk's preface now gives the seats' agreed time of the archive's round before it. An early date counts for nothing if that shows that its WAL came later.
While the storage is away, each seat [notes such times](restore-depends-on-clocks.md) for the chunks to come.

**Still open.** Chunks of earlier releases have no such time, and a seat that has restarted in an outage gives them an old one. There the moment is still refused, and the error names an earlier one.
No reader can do better: a clock that was ahead for the first commit leaves the same files as one that was behind for the second, and the two need different cuts.
No rows are out of reach, since the shard had no commit between the earlier moment and the refused one.

**Cost.** A restore reads each chunk that has such a date. If two clocks were ahead, a commit in the one round after they were set right no longer gives that away.

**Test.** `TestACommitThatWasDatedInThePastBarsNoEarlierMoment`, whose part for 0.3.0 checks the stated limit.
