# The test of hard dumps failed now and then

**How it showed.** `TestHardCases` failed once in seven runs of the whole suite: the case after the row of 82 MiB got 40001 in its set-up.

**Cause.** While that row was dumped and loaded on a busy machine, a node took its router for silent, and later the row's shard failed over. Why they fell silent was
not traced. The 40001 is the contract's answer, and the test allowed for none.

**Fix.** That case comes last, and repeats a step up to three times after 40001. It makes the same comparison as before. The system was not changed, so such a row can still cost a failover.
