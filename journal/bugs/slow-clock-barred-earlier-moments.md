# A clock that was behind barred the restore of earlier moments

**Found by** an independent tester of the fixes to restores, before any release had it.

**Symptom.** A quiet shard has a bad `DELETE`. Later its primary's clock is 50 s behind for one commit. A restore to just before the `DELETE` is refused.

**Cause.** The [guard against a clock that was ahead](restore-stopped-at-a-clocks-jump.md) saw a late date and then an early one, and could not tell which was wrong.

**Fix.** A chunk's preface now gives the seats' agreed time of the archive's round before it. An early date counts for nothing if that shows that its WAL came later.

**Still open.** Chunks of earlier releases have no such time, and those that were stored after an outage of the storage have an old one. There the moment is still refused, and the error names an earlier one.
To allow it would bring back restores that lose a shard's commits in silence.

**Cost.** A restore reads each chunk that has such a date. If two clocks were ahead, a commit in the one round after they were set right no longer gives that away.

**Test.** `TestACommitThatWasDatedInThePastBarsNoEarlierMoment`, whose part for 0.3.0 is expected to fail.
