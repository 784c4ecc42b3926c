# After a vouch, a moved row's lines came out of order (fixed)

**How it showed.** In a record of clients under faults, `zoneproof changes --shard all` printed a chunk move's inserts on its target before the source's last changes and deletes. A consumer with one copy would have lost those rows.
Every consumer of the source had also stood still for 4 s, from the moment when a seat that had missed a vouch became a replica again.

**Cause.** This is from reading the code beside that record. The seat took consumers just before it read the new era. Their positions, which had jumped, seemed far ahead of its log. So it passed over each new block, and never came to the check of eras, which was made only when sending.
Its heartbeats still told of the last block's tenure. The command takes that to mean that the source has delivered the step. The seat gave the consumers up only once its log had been quiet for 0.1 s.

**Fix.** The seat also checks its eras at the end of the log, before it tells of a tenure. The router then asks again. `TestASeatThatWasLateToLearnOfAVouchTellsOfNoTenureThatItHasNotSent` shows it.

**Not examined.** Until it reads the era, such a seat can still tell of the tenure of its old log. That is too high only if the vouch has lost a step.
