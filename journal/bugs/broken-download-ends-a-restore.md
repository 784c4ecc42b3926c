# One broken download ends a restore (open)

**Found by** an independent tester who tried public reports of other systems' bugs, in release 0.3.0.

**How it shows.** If the bucket breaks off a file midway, a restore or `backup verify` stops with "unexpected EOF". The file is sound, but the next attempt starts from nothing.

**Cause.** The bucket's client tries again only until it has the headers, and the store reads the body once.

**Left to try.** Read a file again after any error that doesn't say that it is missing or damaged.

**Test.** `TestABucketsQuirksAndFaultsCostNoBackup/a_broken_download` is expected to fail.
