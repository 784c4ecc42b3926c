# A seat that woke after a vouch streamed new changes at old positions

**Found by** an independent tester of the core.

**How it showed.** A seat was frozen through a true vouch. On waking it gave about 90 later orders at positions that no other seat gave them, and its consumer then got 72000.

**Cause.** The primary went on sending its log over the old link. The seat appended those lines before it knew of their era.

**Fix.** A request for a peer's log names the asker's era, and any other is refused. The link also ends when the sender's eras change. A sender of an earlier release does neither.

**Test.** `TestNoPeerGetsTheLinesOfAnEraThatItDoesNotKnow`.
