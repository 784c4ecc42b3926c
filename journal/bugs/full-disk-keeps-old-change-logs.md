# A full disk kept the change log's old segments

**Found by** a reader of the code. It was not seen in a cluster.

**Cause.** The log began a new segment before it dropped old ones, and gave up if that failed. So lines past their age stayed just when their room was needed.

**Fix.** It drops them either way.

**Cost.** None.

**Test.** `TestOldLinesGoThoughNoSegmentCanBegin`.
