# A new primary logged no page images for the last checkpoint

**Found by** two independent testers of the core, one with a dropped table and one with a power cut.

**How it showed.** After two planned failovers and a power cut, the old primary's replay met a torn page with no image, and ended with `invalid page` at each start. The shard refused writes for good.

**Cause.** A replica that was promoted during a spread restartpoint reckoned its images from that, and not from the later checkpoint from which the old primary replays.

**Fix.** A winner [first begins the restartpoint](../decisions/promotions.md#page-images-after-a-promotion) of its log's last checkpoint. Raising the minimum recovery point cures only the dropped table.

**Cost.** A failover that finds an outdated restartpoint waits while that is finished at full speed, which can take seconds with gigabytes of dirty buffers. Planned failovers under load usually find one. That was not timed.

**Test.** `TestAWinnerLogsPagesWholeAfterItsLogsLastCheckpoint`.
