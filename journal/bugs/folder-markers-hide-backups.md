# Objects named like folders hide a bucket's backups

**Found by** an independent tester who tried public reports of other systems' bugs, in release 0.3.0.

**How it shows.** Some stores and copying tools add an empty object for each folder. A restore then says "head/head: it is missing", and the next failover begins a new span, with a gap.

**Cause.** A listing gives the folder's own object as a file in it, and the first name among the heads is taken for the newest.

**Fix.** A listing leaves that object out. Restores, nodes and `expire` take only the names of epochs for heads.

**Tests.** `TestABucketsQuirksAndFaultsCostNoBackup/an_object_named_like_a_folder`.
