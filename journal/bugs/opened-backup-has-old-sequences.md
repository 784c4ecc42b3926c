# `backup open` had sequences from before their last draws

**Found by** a reader of the fixes to restores, before any release had it.

**How it shows.** A transaction that was open at the moment has drawn 500 values. The opened shard shows the sequence from before them.

**Cause.** The cut [now comes right after the last commit](restore-has-a-later-setval.md), and only a cluster's restore moved the sequences on from there.

**Fix.** Both finish their cut with one function.

**Cost.** `open` reads the WAL around the moment once more. Like a restore, and as in release 0.3.0, it shows [a `setval` forward from the next 20 s](restore-has-a-later-setval.md).

**Test.** `TestARestoredSequenceHasItsDrawsButNoLaterJump/opened`.
