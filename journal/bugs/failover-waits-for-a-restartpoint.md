# A failover waits out the winner's restartpoint (partly open)

**Found by** an independent tester of the fixes of promotions. It came with the [fix for page images](no-page-images-after-a-promotion.md).

**How it showed.** A primary died while its replicas synced a restartpoint of 80 tables, at 200 ms a sync. The shard took no write for 53 s, or over 120 s, against 6.5 s in release 0.3.0.

**Causes.**

1. The winner looked once for a running restartpoint, and knew it only by its pauses. So it waited out one that was writing or syncing, though that was of the log's last checkpoint.
2. The primary had ended another checkpoint since the restartpoint began. The winner must adopt that one, and PostgreSQL runs one restartpoint at a time.

**Fix** of the first. Writes and syncs [count too](../decisions/promotions.md#page-images-after-a-promotion), and the winner keeps looking while it waits. With the primary's next checkpoint held back, the tester's failover takes 6.8 s.

**A wrong guess** was that this was all. As the tester staged it, the failover still takes 55 s. The seats' redo points show that its restartpoint is outdated.

**Still open,** and the cost of the page images: a winner with an outdated restartpoint first finishes it at full speed. That grows with its dirty buffers and files, after a crash as in a planned failover.
It also waits if the log has several checkpoints after `pg_control`'s, since it can't tell which one is running.

**Ways out,** none of them tried:

- Not waiting brings back the torn page that stops a shard for good.
- Restarting the winner's PostgreSQL abandons the restartpoint, but replays the WAL of two checkpoints or more, which may take longer.
- A new physical slot starts at the redo point in memory, so it would tell which of several checkpoints is running. It costs syncs, and does nothing for an outdated one.
- A replica could hurry its restartpoint as soon as it replays a later checkpoint. The wait would be rarer, and no shorter on a slow disk.

**Tests.** `TestAPromotionDoesNotWaitOutTheRestartpointOfItsLogsLastCheckpoint`. `TestAPromotionDoesNotWaitOutAnOutdatedRestartpoint` is expected to fail.
