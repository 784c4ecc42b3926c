# A lone read across replicas got 40001 in a planned failover

**Found by** two developers, in rare failures of `TestThePreviousReleaseUpgradesUnderASale`. Release 0.4.0 has it too.

**How it showed.** `SELECT sum(n)` with `read_from = 'replica'` failed if a replica left its epoch between the statement's snapshot and its rows. The promise is that the client notices nothing.
Beside constant switchovers and commits across shards, on busy cores, that was up to one read in a thousand.

**Cause.** The executor starts such a query over when it sees `ErrReplicaLost`. But package `merge` copied every error to drop its position, and the copy was no longer that error.

**Fix.** A step's error with no position is not copied. After that, none of 36,188 such reads failed, where 8 of 31,414 had.
Other callers of `merge.Unplaced` still copy, and were not examined.

**Wrong turns.** The failure was first taken for one that the promises allow, and the test was made to ask again. An independent reader showed that P3 forbids it, so now only a router of 0.4.0 is excused.
The next guess was that the transaction had already left the replicas, which withholds a restart. A build that allowed one still failed 12 of 14,932 reads.

**Cost.** None.

**Test.** `TestTheLossOfAReplicaStaysKnown`.
