# A shard took another shard's position (open in part)

**Found by** a review of release 0.3.0, which left it as a limit. An independent tester of the change stream then measured it.

**How it showed.** On two shards with like traffic, one took 4 to 18% of the other's positions. A consumer that had mixed them up got no error, and skipped changes.

**Cause.** A line's position was its commit's LSN, and all shards' WAL begins at the same place. A shard could only ask whether it had a line there.

**Fix.** Each shard but the first gets [an era](../decisions/stream-eras.md#shards-apart) that adds its number times 2^44 to its positions. A new shard does so at its founding, and an older one at its first
failover after all three seats are upgraded. Stored lines keep their bytes, and 0.4.0 knows eras, so it serves the same lines after a rollback. The eras of vouches and of added shards are as far apart.

| Other cure | Why not |
|---|---|
| Let a consumer put the shard's number before a position | It guards only those who change their programs, and who mixes up positions would put the wrong number there too |
| Begin each shard's WAL at its own origin | It can't reach a shard that exists |
| Have routers rewrite the positions | A router of 0.4.0 would give other bytes |

**Still open.** Lines from before that failover keep their positions, as they must, so the mistake can go unnoticed until they have expired. Shards that 0.4.0 vouched for, or added, within seconds
of each other keep their eras until the next vouch. Two shards' positions also meet again if one writes 16 TB more WAL than the next.

**Cost.** One failover of each shard has one more session and a small write. If a shard is rolled back within seconds of that, or in an outage of the storage, its backups have a gap.
After a rollback, a shard that was vouched for may wait for all the others, as if rows had moved. If 0.4.0 then vouches for a disk that has lost a vouch of 0.4.1, positions can fall, and consumers are refused.

**Tests.** `TestWhatOnlyItsOwnShardUnderstands/a_position`, and `TestAnUpgradeSetsPositionsApartAndARollbackKeepsThem`, whose last check is expected to fail.
