# One broken download ends a restore

**Found by** an independent tester who tried public reports of other systems' bugs, in release 0.3.0.

**How it shows.** If the bucket breaks off a file midway, a restore or `backup verify` stops with "unexpected EOF". The file is sound, but the next attempt starts from nothing.

**Cause.** The bucket's client tries again only until it has the headers, and the store reads the body once.

**Fix.** A read or a listing is tried six times, unless the storage says that the file is missing or forbidden. A download that gives nothing for 30 s counts as broken.

**Cost.** A command takes 8 s longer to give up on a storage that refuses connections, and about 100 s on one that hangs.

**Tests.** `TestABucketsQuirksAndFaultsCostNoBackup/a_broken_download`.
